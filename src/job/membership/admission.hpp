// Whom the leader of an elastic job admits, and to which team. Each change begins one team's epoch.
#pragma once

#include "job/membership/agreement.hpp"

namespace sennit::membership {

/// The change with which a halted team goes on, if one is ready; or else with which spares begin a new team.
std::optional<Change> choose_admission(const Tally& tally, const Situation& situation);
/// Whether the members would be no quorum without the spares that this change admits. A spare's word may be many
/// seconds old, and if those were lost by now, the job could never go on.
bool needs_roll_call(const View& view, const Change& admission);

}  // namespace sennit::membership
