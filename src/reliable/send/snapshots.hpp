// Private copies of payloads that may change, which are the replies to reads. A retransmission must have the same bytes
// as the first transmission, or else reads would not take effect in order.
#pragma once

#include <array>
#include <memory>
#include <vector>

namespace sennit::reliable {

using Snapshot = std::unique_ptr<std::byte[]>;

/// Lends snapshots. A long read needs one for each burst in flight. The heap would give so much memory back to the
/// kernel and fault it in again, so some is kept, and what was used last is used next.
class Snapshots {
 public:
  /// The most bursts of a payload whose memory is used again.
  static constexpr std::size_t kMostBursts = 16;

  Snapshot allocate(std::size_t size);
  /// Takes one back, with the size that it was allocated for. This never allocates.
  void give_back(Snapshot snapshot, std::size_t size);

 private:
  std::array<std::vector<Snapshot>, 3> spare_;  ///< By size: for 1, 4 and 16 bursts.
};

}  // namespace sennit::reliable
