#include "job/checkpoint/disk/rehearsal.hpp"

#include "job/checkpoint/disk/two_level_restore.hpp"

namespace sennit::checkpoint {
namespace {

class NoDisk final : public FileSystem {
 public:
  std::vector<std::string> list(const Path& /*folder*/) override { return {}; }
  std::unique_ptr<OpenFile> open(const Path& /*path*/) override { return nullptr; }
  std::uint64_t identity(const Path& /*folder*/) override { return 0; }
  bool make_folder(const Path& /*path*/) override { refuse(); }
  bool make_file(const Path& /*path*/) override { refuse(); }
  void write(const Path& /*path*/, ConstBytes /*body*/, ConstBytes /*trailer*/) override { refuse(); }
  void sync(const Path& /*folder*/) override { refuse(); }
  void rename(const Path& /*from*/, const Path& /*to*/) override { refuse(); }
  void remove(const Path& /*path*/) override { refuse(); }

 private:
  [[noreturn]] static void refuse() { throw std::system_error(std::make_error_code(std::errc::read_only_file_system)); }
};

struct LoneRank {
  /// Each collective of a restore works in place, so one rank has its result already.
  Site site(FileSystem& files, Loans& loans, decltype(Site::examine) examine) {
    return {.files = files,
            .folder = folder,
            .seat = seat,
            .start = [](const Collective& /*collective*/) {},
            .borrow = [&loans]() -> Loans& { return loans; },
            .await_absent = [] {},
            .examine = std::move(examine)};
  }

  Folder folder;
  const Seat seat{0, 0, Placement(std::array{Address{}}, 0), 1};
};

}  // namespace

Rehearsal rehearse_survey(FileSystem& own, Loans& loans, const Path& folder) {
  LoneRank rank{Folder(folder)};
  Survey survey(rank.site(own, loans, [](std::size_t /*lender*/, const WriteId&) { return std::vector<Part>(); }));
  while (!survey.done()) survey.advance();
  return {survey.latest(), survey.conflict()};
}

Rehearsal rehearse_restore(Loans& loans, const Path& folder, decltype(Site::examine) examine) {
  LoneRank rank{Folder(folder)};
  NoDisk none;
  Store store(std::make_shared<Ledger>(), {}, 1);
  store.ledger().learn(SavedNames::none());
  TwoLevelRestore restore(rank.site(none, loans, std::move(examine)), store, {});
  for (WriteId first; !restore.done();) {
    restore.advance();
    if (!first) first = restore.sought();
    // It could follow a team that is writing for ever.
    if (restore.sought() != first)
      return {restore.sought(), Error(Errc::try_again, "a later version has been committed")};
  }
  return {restore.sought(), restore.refusal()};
}

}  // namespace sennit::checkpoint
