// Tells a restart from a mistake. A process that joins a running job as a rank that is taken already asks the rank's
// holder for a sign of liveness. It takes the rank over only if that fails as any operation would: at once on proof of
// the holder's exit, and otherwise after the peer timeout. So a short pause or cut costs no holder its rank.
#pragma once

#include "job/bootstrap/join_wait.hpp"
#include "job/bootstrap/messages.hpp"
#include "sennit/fabric.hpp"

namespace sennit::bootstrap {

/// Whether a live endpoint is at `other`.
bool answers(Domain& domain, const Address& own, const Address& other, const JoinWait& wait,
             std::uint64_t incarnation = 0);

/// Throws `Error` if the process at `holder` is alive.
void refuse_if_held(Domain& domain, const Member& claimant, const RankAddress& holder, const JoinWait& wait);

}  // namespace sennit::bootstrap
