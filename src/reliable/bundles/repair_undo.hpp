// Takes back the news of a loss, when the packet had only waited for its carrier. After a loss an endpoint uses short
// timers, which the next busy carrier would set off, and so on for ever. TCP undoes a needless retransmission's effects
// in the same way (RFC 3708).
#pragma once

#include "reliable/loss/network_estimates.hpp"

namespace sennit::reliable {

/// For one stream that arrives.
class RepairUndo {
 public:
  /// Call when a retransmission with this timestamp brings new bytes, before the loss is reported.
  void repaired(wire::Timestamp timestamp, const NetworkEstimates& network) {
    if (timestamp != repaired_by_) mark_ = network.loss_mark();
    repaired_by_ = timestamp;
  }
  /// Call when a first transmission with this timestamp brings nothing new.
  void came_late(wire::Timestamp timestamp, NetworkEstimates& network) {
    if (timestamp < repaired_by_) network.forget_losses_since(mark_);
  }

 private:
  wire::Timestamp repaired_by_ = 0;  ///< The timestamp of the latest repair.
  std::uint64_t mark_ = 0;           ///< The endpoint's `loss_mark` before it.
};

}  // namespace sennit::reliable
