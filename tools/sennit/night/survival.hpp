#pragma once

#include "night/process/program.hpp"
#include "sennit_library.hpp"

namespace sennit::tool {

/// Runs the night to its end whatever fails. After a failure it waits for replacements, takes the latest checkpoint
/// that any survivor has, and begins again from there in fresh memory. Throws `Error` if this rank is written off.
night::Report run_surviving(const night::Program& program, SennitLibrary& library);

}  // namespace sennit::tool
