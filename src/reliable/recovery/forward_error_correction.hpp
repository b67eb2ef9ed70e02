// When a burst is sent with a parity packet (wire/parity.hpp), and the receiver's state for using it.
//
// At 1% loss a third of all full bursts lose a packet, and then wait a round trip for its retransmission. One more
// packet in the burst mends four in five of those bursts at once. That pays only where the round trip is long beside
// the cost of a packet. The receiver asks for parity in its ACK frames, since it is the one that tells random loss from
// congestion, which parity would make worse. journal/parity.md has the measurements.
//
// Invariant: a packet that is rebuilt to fill a gap still counts as lost for congestion control (RFC 9265).
#pragma once

#include <array>
#include <cmath>

#include "transport/peer_table.hpp"
#include "wire/parity.hpp"

namespace sennit::reliable {

class ForwardErrorCorrection {
 public:
  /// A smaller burst loses a packet too seldom to be worth one more.
  static constexpr std::size_t kLeastPackets = 4;

  /// Whether to ask senders for parity: if the waiting that it saves a full burst, on average, exceeds its cost. In an
  /// incast nothing is saved, since other senders fill the wait.
  static bool wanted(double random_loss, Duration min_rtt, bool incast) {
    const double losses = kFullBurst * random_loss;
    if (incast || min_rtt == kForever || losses * min_rtt <= kCost) return false;
    const double chance_of_just_one = losses * std::exp(-losses);
    return chance_of_just_one * min_rtt > kCost;
  }

  /// A burst is followed only while it arrives, so peers share decoders. Two that collide lose their parity.
  wire::ParityDecoder& decoder_for(PeerIndex peer) { return decoders_[number(peer) % decoders_.size()]; }

 private:
  static constexpr double kFullBurst = 44;
  /// One more packet through both kernels, and the XOR of a burst on both sides.
  static constexpr Duration kCost = std::chrono::microseconds(10);

  std::array<wire::ParityDecoder, 32> decoders_;
};

}  // namespace sennit::reliable
