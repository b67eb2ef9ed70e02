// What a process with notice owes the job for its machine's disk. It is used on the application's thread.
#pragma once

#include "job/bootstrap/job_state.hpp"
#include "job/recovery/bequests.hpp"

namespace sennit::recovery {

class LeavingDisk {
 public:
  /// The epoch in which a member leaves. A spare has none.
  using Occasion = std::optional<std::uint32_t>;

  LeavingDisk(bootstrap::JobState& job, Monitor& monitor) : job_(job), monitor_(monitor) {}
  LeavingDisk(const LeavingDisk&) = delete;

  /// Settles every checkpoint in the job's folders on this disk, unless another process here will. The `leavers` are
  /// the members that leave with this one, and itself. Returns whether the verdict is in in time.
  bool hand_on(Occasion occasion, const membership::SlotSet& leavers, Duration longest);
  /// Call as the process enters an epoch, in which it may write to the disk again.
  void stay();
  /// Call as the process leaves. If the disk must be kept, this says so: by an error if machines stay, and otherwise in
  /// the log and by the status of an unfinished job.
  void check(Occasion occasion);
  /// Call as the process's part in the job ends in any other way. If it has had notice, the disk must then be kept,
  /// unless the job has no folders but shared ones.
  void check_at_end() noexcept;

 private:
  void keep(const ReasonToKeep& reason);

  bootstrap::JobState& job_;
  Monitor& monitor_;
  bool is_checked_ = false;
  std::map<Occasion, Bequests> bequests_;  ///< Only the job's end waits for one that a stalled disk holds up.
};

}  // namespace sennit::recovery
