// Calls the roll of an epoch, as roll.hpp describes it. The job must have taken the folder over.
//
//   1. The ranks count the tokens that the roll must be shown beside, so that a call which cannot succeed leaves
//      nothing. The disks of the job's other machines take part only if its own have too few.
//   2. The rank that makes a disk's `candidate` file is its keeper. The disks of leavers have none, unless all leave.
//   3. Keepers copy the signs of all checkpoints, which so outlive the disks that they were first left on. They number
//      themselves, and rename that file as their token.
//   4. Every disk shows the roll. So a roll that is seen anywhere has had all its tokens.
//   5. The ranks count again, on the disks that show it.
#pragma once

#include "job/checkpoint/disk/roll.hpp"

namespace sennit::checkpoint {

class RollCall final : public DiskSteps {
 public:
  /// Calls `use` with each disk that the team can borrow. If it `waits`, it first gives absent machines time to come.
  using EachLender = std::function<void(bool waits, const std::function<void(BorrowedDisk&)>& use)>;

  /// One rank may give `each_lender`. `Site::borrow` is not used, so any thread may run this.
  RollCall(Site site, bool may_lack_disks, EachLender each_lender = {})
      : DiskSteps(std::move(site), [this] { begin(); }),
        may_lack_disks_(may_lack_disks),
        each_lender_(std::move(each_lender)) {}

 private:
  /// Which disks take part. Each that has too few tokens is followed by the next.
  enum class Reach : std::uint8_t { own, borrowed, awaited };

  void begin();
  /// Takes the `next` step unless the disks forbid this job to write.
  void count(void (RollCall::*next)());
  void judge(void (RollCall::*next)());
  /// Returns whether it has refused, since the vote shows another job.
  bool refuse_if_taken();
  void elect();
  void spread_signs();
  void make_tokens();
  void show();
  void conclude();
  /// Takes the `next` step unless a rank has had a failure.
  void unless_failed(Step next);
  /// Lists this rank's disks. Once the roll is shown, it first shows it to the lenders.
  Listing list();
  Path path_as(RollFile::Kind kind) const;

  const bool may_lack_disks_;
  const EachLender each_lender_;
  Reach reach_ = Reach::own;
  bool is_first_ = false;  ///< Whether the job has completed no roll.
  bool is_keeper_ = false, is_shown_ = false;
  WriteId roll_;
  std::uint64_t token_ = 0;
  std::set<std::uint64_t> signs_;      ///< Those that this rank has seen, and that have not been spread yet.
  std::uint64_t sign_ = 0;             ///< The one that is being spread.
  std::vector<std::uint8_t> keepers_;  ///< For each rank, whether it is one.
  struct {
    std::uint64_t failure = 0, latest_job = 0, unmet_version = 0;
  } vote_;
  std::optional<TokenCount> count_;
};

}  // namespace sennit::checkpoint
