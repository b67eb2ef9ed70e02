#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>

namespace sennit::night {

/// The bulk that one process moves in a whole night, and its small messages.
inline constexpr std::uint64_t kNightBytes = 5'000'000'000;
inline constexpr std::uint64_t kNightNotes = 25'000;

enum class PatternKind : std::uint8_t {
  night,       ///< The imaging night: docs/night.md.
  all_to_all,  ///< Everyone to everyone, with skewed sizes.
  chain,       ///< Atomics and reads, each depending on the one before.
  phases,      ///< Computing between phases, dependent chains, and receives posted late.
};

/// The same on every rank.
struct Options {
  PatternKind pattern = PatternKind::night;
  std::uint32_t steps = 500;
  std::uint32_t warmup_steps = 0;  ///< Run first and checked, but neither timed nor counted.
  std::uint64_t seed = 1;
  std::size_t step_bytes = 1'000'000;  ///< For each process.
  bool survive = false;   ///< Ranks may be replaced, so one that finds a wrong byte tells the others at once.
  bool flip_bit = false;  ///< Damage one bit that the last rank received, to show that it is noticed.

  /// The steps in this share of a night: 0.01 is 50 steps of the default size.
  std::uint32_t steps_in(double fraction) const {
    return static_cast<std::uint32_t>(std::fmax(1, std::round(fraction * kNightBytes / step_bytes)));
  }
};

/// One process's place in the job.
struct Place {
  int rank = 0;
  int ranks = 1;
};

}  // namespace sennit::night
