#pragma once

#include <memory>
#include <vector>

#include "night/traffic/activity.hpp"

namespace sennit::night {

using Activities = std::vector<std::unique_ptr<Activity>>;

/// The activities of the context's pattern, in the order in which they start.
Activities make_activities(RankContext& context);

}  // namespace sennit::night
