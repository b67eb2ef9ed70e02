// Whom the leader of an elastic job admits, and to which team. Each change begins one team's epoch.
#pragma once

#include "job/membership/agreement.hpp"

namespace sennit::membership {

/// The change with which a halted team goes on, if one is ready; or else with which spares begin a new team.
std::optional<Change> choose_admission(const Tally& tally, const Situation& situation);

}  // namespace sennit::membership
