#pragma once

#include "chaos/lab/options.hpp"

namespace sennit::chaos {

/// Builds a lab, runs the workers through their faults, checks the record and prints the report. Returns whether
/// every promise held. The folder is kept if one did not.
bool run_trial(LabOptions options);

}  // namespace sennit::chaos
