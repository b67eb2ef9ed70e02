// Whether payloads of one size class should come by a single copy, which the receiver makes from the sender's memory
// with cross-memory attach, or by two copies through the sender's bounce pool.
//
// Neither always wins. A single copy does when the same unchanged bytes come again, since they are still in the
// receiver's cache, and when both cores are busy. Two copies do for fresh bytes, since they need no system call and
// two cores share the work. Open MPI and UCX switch at a fixed size. Here both sides time each payload, and the
// receiver asks for the protocol that has been faster. See journal/shm-large-payloads.md.
#pragma once

#include <bit>

#include "providers/shm/layout.hpp"
#include "providers/shm/timed_choice.hpp"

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

/// Its first way is two copies, and its second a single copy.
class ProtocolSelector : public TimedChoice {
 public:
  explicit ProtocolSelector(bool single_copy = true) : TimedChoice(single_copy) {}

  bool single_copy() const { return is_second(); }
};

}  // namespace sennit::shm
