#include "job/checkpoint/disk/steps.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "job/checkpoint/crc64.hpp"

namespace sennit::checkpoint {
namespace {

constexpr std::array kRecalled{&Folder::job,        &Folder::latest_job, &Folder::base_job,    &Folder::base_version,
                               &Folder::writes,     &Folder::durable,    &Folder::is_admitted, &Folder::rolls_met,
                               &Folder::roll_epoch, &Folder::roll_write};
constexpr std::array kFields{&WriteId::job, &WriteId::epoch, &WriteId::write, &WriteId::version, &WriteId::parts};

}  // namespace

// They agree on one field after the other. Only ranks whose own has matched so far put a value forward.
void DiskSteps::after_greatest(const WriteId& own, WriteId& greatest, Step next, std::size_t field) {
  if (field == 0) greatest = {};
  if (field == kFields.size() || (field != 0 && !greatest)) {
    require_of_peers(greatest >= own && (!greatest || greatest.is_possible()));
    return next();
  }
  const auto matches = [&](auto member) { return own.*member == greatest.*member; };
  if (std::ranges::all_of(std::span(kFields).first(field), matches)) greatest.*kFields[field] = own.*kFields[field];
  after_largest(greatest.*kFields[field], [this, own, &greatest, next = std::move(next), field] {
    after_greatest(own, greatest, next, field + 1);
  });
}

DiskSteps::Bid DiskSteps::bid_for(const Ancestry& ancestry, bool is_preferred) const {
  const std::uint64_t hash = extend_checksum(0, ancestry.bytes());
  return {std::uint64_t{is_preferred} << 63 | ancestry.ancestors.size() << 32 | site_.seat.rank, hash, ~hash};
}

void DiskSteps::after_sharing(Ancestry& ancestry, const Bid& won, Step next) {
  if (won.hash == ~won.inverted_hash) return next();
  const std::size_t count = won.key >> 32 & INT32_MAX;
  require_of_peers(count <= kMostAncestors);
  if ((won.key & UINT32_MAX) != site_.seat.rank) ancestry.ancestors.clear();
  ancestry.ancestors.resize(count);
  const Values words(ancestry.ancestors.data(), ancestry.bytes().size() / sizeof(std::uint64_t),
                     element_type_of<std::uint64_t>());
  after({Collective::Kind::all_reduce, words, words, ReduceOp::max}, std::move(next));
}

void DiskSteps::recall(Step next) {
  static_assert(std::tuple_size_v<decltype(recalled_.fields)> == kRecalled.size());
  for (std::size_t field = 0; field < kRecalled.size(); ++field)
    recalled_.fields[field] = site_.folder.*kRecalled[field];
  recalled_.met = site_.folder.met;
  recalled_.met_hash = recalled_.met ? recalled_.met.hash() : 0;
  recalled_ancestry_ = site_.folder.ancestry;
  recalled_.ancestry = bid_for(recalled_ancestry_, site_.folder.job != 0);
  // The folder takes in all of it or nothing, since a collective may fail.
  const Step take_in = [this, next = std::move(next)] {
    site_.folder.ancestry = std::move(recalled_ancestry_);
    for (std::size_t field = 0; field < kRecalled.size(); ++field)
      site_.folder.*kRecalled[field] = recalled_.fields[field];
    if (recalled_.met.hash() == recalled_.met_hash) site_.folder.met = recalled_.met;
    next();
  };
  after_largest(recalled_, [this, take_in] { after_sharing(recalled_ancestry_, recalled_.ancestry, take_in); });
}

// The shares are spread over the team's machines, since a rank keeps in memory all that it reads.
void DiskSteps::for_each_borrowed(const std::function<void(ReadableFiles&, std::size_t)>& use) {
  const std::span<BorrowedDisk> disks = borrowed();
  const std::size_t ranks = site_.seat.placement.size();
  for (std::size_t index = 0; index < disks.size(); ++index) {
    disk_ = ranks + index;
    if (index * ranks / disks.size() == site_.seat.rank) use(disks[index], disk_);
  }
  disk_ = site_.seat.rank;
}

std::string DiskSteps::failure_to(std::string_view what, std::uint64_t failure) const {
  const std::size_t disk = (failure >> 32) - 1, ranks = site_.seat.placement.size();
  const std::string who = disk >= ranks && disk - ranks < borrowed().size()
                              ? "the job's process at " + borrowed()[disk - ranks].address().to_string()
                              : fmt::format("rank {}", disk);
  return fmt::format("{} cannot {} {}: {}", who, what, site_.folder.path.string(), cause_of(code_of(failure)));
}

std::string DiskSteps::overlooked_in_words(std::uint64_t version) const {
  return fmt::format(
      "a disk that this job did not see at its start holds version {} in {}, and the job went on from version {}; find "
      "both with `sennit checkpoint list`, and remove the one that you do not want, or if another job is saving there, "
      "give each job a folder of its own",
      version, site_.folder.path.string(), site_.folder.base_version);
}

void DiskSteps::make_folders(const Path& path) const {
  if (checkpoint::make_folders(site_.files, path)) site_.folder.is_path_synced = false;
}

// Whoever made them may have died before it could sync them.
void DiskSteps::sync_folders_above() const {
  if (!site_.folder.is_path_synced) checkpoint::sync_folders_above(site_.files, site_.folder.path);
  site_.folder.is_path_synced = true;
}

}  // namespace sennit::checkpoint
