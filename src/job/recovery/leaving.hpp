// Nobody leaves on notice with a copy that the job still needs. These are the steps that see to it, on the
// application's thread. `ranks` are the members of the team in the epoch that is ending.
#pragma once

#include "job/bootstrap/job_state.hpp"
#include "job/recovery/monitor.hpp"

namespace sennit::recovery {

/// Runs a collective of the team.
using RunCollective = std::function<void(const Collective&)>;

/// A collective: the ranks that have had notice, or whose launcher has, in ascending order.
std::vector<int> ranks_with_notice(bootstrap::JobState& job, const Table<membership::Member>& ranks,
                                   const RunCollective& run);

/// Sends each of this rank's copies to as many of the `staying` as protect it, unless they have been sent it, or it was
/// placed for these `leavers`. It does not wait. Returns whether all have arrived, so call it until then.
bool hand_copies_on(checkpoint::Ledger& ledger, Monitor& monitor, std::span<const membership::Member> staying,
                    const checkpoint::Leavers& leavers);

/// A collective: makes the last version of each checkpoint with a folder durable. Only if all ranks leave is a disk's
/// failure thrown. Otherwise the leavers still have their files to give.
void flush_checkpoints(bootstrap::JobState& job, const RunCollective& run, const OnWait& on_wait);

/// A collective: whether any checkpoint has a version, and no folder from which a later job could go on.
bool saves_only_in_memory(bootstrap::JobState& job, const RunCollective& run);

}  // namespace sennit::recovery
