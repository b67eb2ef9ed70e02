// Replaces every form of `operator new` in the test programs that link it.
#pragma once

#include <cstddef>

namespace sennit::test {

/// The program defines this. It is asked before each allocation, and must not allocate.
bool refuses_allocation(std::size_t size);

}  // namespace sennit::test
