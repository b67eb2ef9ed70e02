#pragma once

#include "doctor/finding.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool::doctor {

/// Looks at this machine as an endpoint with these settings would find it.
Findings examine_machine(const Settings& settings);

}  // namespace sennit::tool::doctor
