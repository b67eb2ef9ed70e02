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

  /// Passes this disk's checkpoints on, if this is a spare, or the first of its team's ranks here and all of those
  /// leave. The team's own are left out if it `has_flushed` them to disks that stay. Returns whether that is done in
  /// time.
  bool hand_on(Occasion occasion, const membership::SlotSet& leavers, bool has_flushed, Duration longest);
  /// Once that is so, this throws if the disk must be kept.
  void check(Occasion occasion) const;

 private:
  bootstrap::JobState& job_;
  Monitor& monitor_;
  /// By the occasion and `has_flushed`. Only the job's end waits for one that a stalled disk holds up.
  std::map<std::pair<Occasion, bool>, Bequests> bequests_;
};

}  // namespace sennit::recovery
