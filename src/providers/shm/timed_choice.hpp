// Chooses the faster of two ways of moving bytes, by timing the one in use. The way whose last median was lower wins.
// Now and then the other is tried again, at a cost of a few percent. See journal/shm-large-payloads.md.
#pragma once

#include <array>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::shm {

class TimedChoice {
 public:
  /// How many payloads are timed for one median. A median ignores the first few of a trial, which warm the caches up.
  static constexpr std::size_t kSamples = 16;

  explicit TimedChoice(bool is_second) : is_second_(is_second) {}

  /// Whether the next payload should go the second way.
  bool is_second() const { return is_second_; }
  /// Records how long a payload took, by either way.
  void observe(bool by_second, std::size_t bytes, Duration took);

 private:
  /// The last full set of samples of one way. Until there is one it seems to cost nothing, and so is tried.
  struct Measurement {
    float ns_per_byte = 0;
    float bytes = 0;
  };

  void decide();

  std::array<float, kSamples> samples_{};
  std::array<Measurement, 2> measurements_;  ///< The latest of the first way, and of the second.
  float sampled_bytes_ = 0;
  float bytes_since_switch_ = 0;
  std::uint8_t count_ = 0;
  std::uint8_t trial_gap_ = 0;
  bool on_trial_ = false;
  bool is_second_;
};

}  // namespace sennit::shm
