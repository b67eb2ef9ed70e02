#pragma once

#include <cstdint>

namespace sennit::chaos {

/// Files in the trial's folder, by which its two sides keep in step.
inline constexpr const char* kReadyForCutFile = "ready-for-cut";
inline constexpr const char* kCutFile = "cut";
inline constexpr const char* kLongHealedFile = "long-healed";

/// One rank of the trial of idle sessions, under `sennit run --restart`. It prints a line that begins with "VIOLATION"
/// for each broken promise, and "finished" at the end.
void run_idle_worker(std::uint64_t seed, int restarts);

}  // namespace sennit::chaos
