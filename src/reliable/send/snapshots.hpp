// Private copies of payloads that may change, which are the replies to reads. A retransmission must have the same bytes
// as the first transmission, or else reads would not take effect in order.
//
// Every payload is copied into packets anyway. So where it can, a snapshot holds the payload as a finished train, which
// is sent from there, and costs no copy of its own. journal/bursts.md has the measurements.
#pragma once

#include <memory>
#include <vector>

#include "lanes/shared_copies.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The copied bytes are those of `lead`, of the packets of `train`, and of `tail`. Each may be empty.
struct Snapshot {
  std::unique_ptr<std::byte[]> memory;
  /// For how many whole bursts `memory` has room, if it is of a size that can be used again. Otherwise 0.
  std::size_t bursts = 0;
  ConstBytes lead, train, tail;
  std::size_t packet_bytes = 0;  ///< The size of each packet of `train`.

  /// The copied bytes from the `skip`th on, as far as they are contiguous.
  ConstBytes from(std::size_t skip) const;
};

/// Lends snapshots. A long read needs one for each burst in flight. The heap would give so much memory back to the
/// kernel and fault it in again, so some is kept, and what was used last is used next.
class Snapshots {
 public:
  using Pointer = std::unique_ptr<Snapshot>;

  /// The most bursts of a payload whose memory is used again.
  static constexpr std::size_t kMostBursts = 4;

  explicit Snapshots(lanes::SharedCopies& copies) : copies_(copies) {}

  Pointer take(ConstBytes payload);
  /// As `take`, with the help of any workers.
  Pointer take_on_lanes(ConstBytes payload, Time now);
  /// After its first `lead_bytes`, the payload is cut into as many packets as it fills. The first has this header.
  Pointer take_as_train(ConstBytes payload, std::size_t lead_bytes, std::size_t packet_bytes,
                        const wire::Header& header);
  /// This never allocates.
  void give_back(Pointer snapshot);

 private:
  Pointer allocate(std::size_t size);

  std::vector<Pointer>& spare_of(std::size_t bursts) { return bursts == 1 ? spare_ : large_spare_; }

  lanes::SharedCopies& copies_;
  std::vector<Pointer> spare_, large_spare_;
};

}  // namespace sennit::reliable
