// The procedures of the disk level are, like `Procedure`, steps with collectives between them. They reach the disk only
// through `FileSystem`, so the simulator runs them as shipped. docs/internals/checkpoint-format.md has the protocol.
#pragma once

#include <array>
#include <system_error>
#include <utility>

#include "job/checkpoint/disk/borrowed_disk.hpp"
#include "job/checkpoint/disk/folder.hpp"
#include "job/checkpoint/procedure.hpp"

namespace sennit::checkpoint {

/// All that a step may touch.
struct Site {
  FileSystem& files;
  Folder& folder;
  const Seat& seat;
  StartCollective start;
  /// If set, it gives every rank the same disks of the job's other machines. All ranks call it in the same step.
  std::function<Loans&()> borrow{};
  /// It is set with `borrow`, and has the next call of that wait for the machines that the job lacks.
  std::function<void()> await_absent{};
  /// If set, it has the lenders mark a committed write, which has this ancestry.
  std::function<void(const Folder&, const WriteId&, const Ancestry&)> tell_lenders{};
  /// If set, a restore is only rehearsed: it changes nothing, and ends once it has found every part. This tells it
  /// which parts of a version the lender of a borrowed disk has found intact, so that no bytes travel.
  std::function<std::vector<Part>(std::size_t lender, const WriteId&)> examine{};
};

class DiskSteps {
 public:
  DiskSteps(const DiskSteps&) = delete;

  /// These three are as in `Procedure`.
  void advance() { std::exchange(next_, nullptr)(); }
  bool done() const { return !next_; }
  const std::optional<Error>& refusal() const { return refusal_; }

 protected:
  /// A step that names no next one is the last.
  using Step = std::function<void()>;

  DiskSteps(Site site, Step first) : site_(std::move(site)), next_(std::move(first)) {}
  ~DiskSteps() = default;

  /// Returns to the driver first, which may want to act on what is known so far.
  void without_waiting(Step next) { next_ = std::move(next); }
  void after(const Collective& collective, Step next) {
    next_ = std::move(next);
    site_.start(collective);
  }
  /// Gives each 64-bit field of `words` the largest value that any rank has there.
  template <class Words>
  void after_largest(Words& words, Step next) {
    const Values fields(&words, sizeof words / sizeof(std::uint64_t), element_type_of<std::uint64_t>());
    after({Collective::Kind::all_reduce, fields, fields, ReduceOp::max}, std::move(next));
  }
  /// Runs another procedure to its end first.
  template <class Inner>
  void after_all_of(Inner& inner, Step next) {
    inner.advance();
    if (inner.done()) return next();
    next_ = [this, &inner, next = std::move(next)] { after_all_of(inner, next); };
  }

  /// Makes `greatest` the greatest of the ranks' `own`.
  void after_greatest(const WriteId& own, WriteId& greatest, Step next, std::size_t field = 0);

  /// What a rank puts into a vote for its ancestry. The longest wins, among the preferred if there are any.
  struct Bid {
    std::uint64_t key = 0, hash = 0, inverted_hash = 0;
  };
  Bid bid_for(const Ancestry& ancestry, bool is_preferred) const;
  /// Gives every rank the ancestry that has won the vote. It sends nothing if all have the same.
  void after_sharing(Ancestry& ancestry, const Bid& won, Step next);

  /// Brings every rank's `Folder` up to date. It touches no disk.
  void recall(Step next);

  /// Calls `work`, and notes its failure in `failure_`, which a vote then shares.
  template <class Work>
  void attempt(Work work) try {
    work();
  } catch (const std::system_error& error) {
    failure_ = (disk_ + 1) << 32 | static_cast<std::uint32_t>(error.code().value());
  }
  /// Calls `use` with this rank's share of the borrowed disks, and their numbers, which follow those of the ranks. A
  /// failure is noted under that number.
  void for_each_borrowed(const std::function<void(ReadableFiles&, std::size_t)>& use);
  std::span<BorrowedDisk> borrowed() const { return site_.borrow ? site_.borrow().disks : std::span<BorrowedDisk>(); }
  static int code_of(std::uint64_t failure) { return static_cast<int>(failure & INT32_MAX); }
  int failure_code() const { return code_of(failure_); }
  /// The failure in words: "rank 3 cannot <what> <the folder>: <cause>".
  std::string failure_to(std::string_view what) const { return failure_to(what, failure_); }
  std::string failure_to(std::string_view what, std::uint64_t failure) const;
  /// Why the job must not write beside this version, from which it has not gone on, and the remedy.
  std::string overlooked_in_words(std::uint64_t version) const;
  /// Makes a folder, and those above it.
  void make_folders(const Path& path) const;
  void sync_folders_above() const;
  Path path_of(const Entry& entry) const { return site_.folder.path / entry.name(); }

  const Site site_;
  std::uint64_t failure_ = 0;  ///< 0, or a disk's number plus one in the upper half and its `errno` in the lower.
  std::optional<Error> refusal_;

 private:
  Step next_;
  std::uint64_t disk_ = site_.seat.rank;  ///< The number of the disk that is in use.
  struct {
    std::array<std::uint64_t, 10> fields{};
    Bid ancestry;
    WriteId met;
    std::uint64_t met_hash = 0;  ///< It shows whether the largest fields of `met` are those of one write.
  } recalled_;
  Ancestry recalled_ancestry_;
};

}  // namespace sennit::checkpoint
