#pragma once

#include "doctor/finding.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool::doctor {

/// Run by every rank of a job. One rank of each machine exchanges a few packets with one of every other, and notes the
/// path that the library ends up on, and what a direct one loses. Rank 0 returns what was found, and the others
/// nothing.
Findings survey_job(const Settings& settings);

}  // namespace sennit::tool::doctor
