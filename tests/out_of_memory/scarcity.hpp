// Lets a test choose the allocation at which memory runs out.
#pragma once

#include <atomic>

namespace sennit::test {

/// Counts down while positive; the allocation that takes it to 0 fails, and if `stays_out`, all after it too.
inline std::atomic<long> allocations_left = 0;
inline std::atomic<bool> stays_out = false, ran_out = false;
/// If set, only the allocations of threads that have `counts_on_this_thread` set are counted, and can fail.
inline std::atomic<bool> spares_other_threads = false;
inline thread_local bool counts_on_this_thread = false;

}  // namespace sennit::test
