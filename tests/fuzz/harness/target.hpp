#pragma once

#include "harness/input.hpp"

namespace sennit::fuzz {

/// Each fuzz target defines this. It plays one input, and aborts if a promise is broken.
void attack(Input input);

}  // namespace sennit::fuzz
