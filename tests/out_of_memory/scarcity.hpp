// Lets a test choose the allocation at which memory runs out.
#pragma once

#include <atomic>

namespace sennit::test {

/// Counts down while positive; the allocation that takes it to 0 fails, and if `stays_out`, all after it too.
inline std::atomic<long> allocations_left = 0;
inline std::atomic<bool> stays_out = false, ran_out = false;

}  // namespace sennit::test
