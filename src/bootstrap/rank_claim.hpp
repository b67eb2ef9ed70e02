// Tells a restart from a mistake. A process that joins a running job as a rank that is taken already asks the rank's
// holder for a sign of liveness. It takes the rank over only if none comes, so a holder that is paused or cut off is
// replaced.
#pragma once

#include "bootstrap/messages.hpp"
#include "sennit/fabric.hpp"

namespace sennit::bootstrap {

/// Throws `Error` if the process at `holder` is alive. Takes a second if nobody answers there.
void refuse_if_held(Domain& domain, const Member& claimant, const RankAddress& holder);

}  // namespace sennit::bootstrap
