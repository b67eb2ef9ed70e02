#pragma once

#include "doctor/finding.hpp"
#include "doctor/prober.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool::doctor {

/// Meets the other doctor over this link, waiting so long for it to start. Then tries each link that a job would use
/// between the two machines, from `Settings::port` here.
Findings examine_path(const Settings& settings, const Link& named, Duration patience);

}  // namespace sennit::tool::doctor
