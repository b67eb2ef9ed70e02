// Private copies of payloads that may change, which are the replies to reads. A retransmission must have the same bytes
// as the first transmission, or else reads would not take effect in order.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::reliable {

struct Snapshot {
  static constexpr std::size_t kNoClass = SIZE_MAX;

  std::unique_ptr<std::byte[]> memory;
  std::size_t size_class = kNoClass;  ///< Which of the sizes that are used again `memory` has, if any.
};

/// Lends snapshots. A long read needs one for each burst in flight. The heap would give so much memory back to the
/// kernel and fault it in again, so some is kept, and what was used last is used next.
class Snapshots {
 public:
  using Pointer = std::unique_ptr<Snapshot>;

  /// The most bursts of a payload whose memory is used again.
  static constexpr std::size_t kMostBursts = 16;

  Pointer take(ConstBytes payload);
  /// Lends one that the caller must fill.
  Pointer allocate(std::size_t size);
  /// This never allocates.
  void give_back(Pointer snapshot);

 private:
  /// Takes all spare blocks of a size at its first use, so that the heap does not grow later. Their pages cost nothing
  /// until they are used.
  void stock_up(std::size_t size_class);

  std::array<std::vector<Pointer>, 3> spare_;  ///< By size: for 1, 4 and 16 bursts.
};

}  // namespace sennit::reliable
