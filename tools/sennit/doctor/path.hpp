#pragma once

#include "doctor/finding.hpp"
#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool::doctor {

/// Tries the path from `Settings::port` here to the doctor at `other`, waiting so long for that to start.
Findings examine_path(const Settings& settings, const Address& other, Duration patience);

}  // namespace sennit::tool::doctor
