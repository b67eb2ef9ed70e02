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

/// A system call alone takes longer than the two copies of a smaller payload.
inline constexpr std::size_t kLeastSingleCopy = 8 << 10;
/// Each is twice the last. The largest begins at a whole block, which is how larger payloads look after two copies.
inline constexpr std::size_t kSizeClasses = std::bit_width(kBlockBytes / kLeastSingleCopy);
inline constexpr std::size_t kLargestSizeClass = kSizeClasses - 1;

/// For a size of at least `kLeastSingleCopy`.
constexpr std::size_t size_class_of(std::size_t size) {
  return size >= kBlockBytes ? kLargestSizeClass : std::bit_width(size / kLeastSingleCopy) - 1;
}

class ProtocolSelector {
 public:
  /// How many payloads a median is taken of. It ignores the first few of a trial, which warm the caches up.
  static constexpr std::size_t kSamples = 16;

  explicit ProtocolSelector(bool single_copy = true) : single_copy_(single_copy) {}

  bool single_copy() const { return single_copy_; }
  /// A payload has come by one protocol or the other, and has cost so much time.
  void observe(bool by_single_copy, std::size_t bytes, Duration took);

 private:
  /// The last full set of samples of one protocol. Until there is one it seems to cost nothing, and so is tried.
  struct Measurement {
    float ns_per_byte = 0;
    float bytes = 0;
  };

  void decide();

  std::array<float, kSamples> samples_{};
  std::array<Measurement, 2> measurements_;  ///< By `single_copy_`.
  float sampled_bytes_ = 0;
  float bytes_since_switch_ = 0;
  std::uint8_t count_ = 0;
  std::uint8_t trial_gap_ = 0;
  bool on_trial_ = false;
  bool single_copy_;
};

}  // namespace sennit::shm
