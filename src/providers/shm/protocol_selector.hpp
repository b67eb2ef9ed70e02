// Whether payloads of one size class should come by a single copy, which the receiver makes from the sender's memory
// with cross-memory attach, or by two copies through the sender's bounce pool.
//
// Neither always wins. A single copy does when the same unchanged bytes come again, since they are still in the
// receiver's cache, and when both cores are busy. Two copies do for fresh bytes, since they need no system call and
// two cores share the work. Open MPI and UCX switch at a fixed size. Here both sides time each payload, and the
// receiver asks for the protocol whose last median was lower. Now and then it tries the other again, at a cost of a few
// percent. See journal/shm-large-payloads.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "providers/shm/layout.hpp"
#include "sennit/time.hpp"

namespace sennit::shm {

/// The smallest payload that may go by a single copy. For a smaller one, the system call alone takes longer than two
/// copies.
inline constexpr std::size_t kLeastSingleCopy = 8 << 10;
/// How many classes of payload size choose their protocol separately. Each begins at twice the size of the last, and
/// the largest at a whole block.
inline constexpr std::size_t kSizeClasses = std::bit_width(kBlockBytes / kLeastSingleCopy);
inline constexpr std::size_t kLargestSizeClass = kSizeClasses - 1;

/// The size class of a payload of at least `kLeastSingleCopy` bytes.
constexpr std::size_t size_class_of(std::size_t size) {
  return size >= kBlockBytes ? kLargestSizeClass : std::bit_width(size / kLeastSingleCopy) - 1;
}

class ProtocolSelector {
 public:
  /// How many payloads are timed for one median. A median ignores the first few of a trial, which warm the caches up.
  static constexpr std::size_t kSamples = 16;

  explicit ProtocolSelector(bool single_copy = true) : single_copy_(single_copy) {}

  bool single_copy() const { return single_copy_; }
  /// Records how long a payload took to copy, by a single copy or by two.
  void observe(bool by_single_copy, std::size_t bytes, Duration took);

 private:
  /// The last full set of samples of one protocol. Until there is one it seems to cost nothing, and so is tried.
  struct Measurement {
    float ns_per_byte = 0;
    float bytes = 0;
  };

  void decide();

  std::array<float, kSamples> samples_{};
  /// The latest measurement of two copies (index 0) and of a single copy (index 1).
  std::array<Measurement, 2> measurements_;
  float sampled_bytes_ = 0;
  float bytes_since_switch_ = 0;
  std::uint8_t count_ = 0;
  std::uint8_t trial_gap_ = 0;
  bool on_trial_ = false;
  bool single_copy_;
};

}  // namespace sennit::shm
