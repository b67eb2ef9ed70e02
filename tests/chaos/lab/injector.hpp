#pragma once

#include <cstdint>

namespace sennit::chaos {

/// The fault injector, which runs in the switch's network. It makes the tap `wI` for each host I, prints a line, and
/// then takes the frames that the switch sends through those taps. It gives them back late, twice, damaged, or again
/// half a minute later, when their sender or receiver may be in another incarnation. When its standard input ends, it
/// prints what it has done and returns.
void inject_faults(int hosts, std::uint64_t seed);

}  // namespace sennit::chaos
