// When a burst is sent with a parity packet (wire/parity.hpp), and the receiver's state for using it.
//
// At 1% loss a third of all full bursts lose a packet, and each loss costs a prompt ACK, a retransmission, its ACK and
// a wait. One more packet in the burst mends four in five of those bursts without any of that. The receiver asks for
// parity in its ACK frames, since it is the one that tells random loss from congestion, which parity would make worse.
// journal/parity.md has the measurements.
//
// Invariant: a rebuilt packet still counts as lost for congestion control (RFC 9265).
#pragma once

#include <array>

#include "transport/peer_table.hpp"
#include "wire/parity.hpp"

namespace sennit::reliable {

class ForwardErrorCorrection {
 public:
  /// A smaller burst is lost too seldom to be worth a packet more.
  static constexpr std::size_t kLeastPackets = 4;

  /// Whether to ask senders for parity. With less loss it is seldom used, and with more a burst seldom loses just one
  /// packet. In an incast the link is full anyway, and other senders fill the wait.
  static bool wanted(double random_loss, bool incast) { return !incast && random_loss > 0.002 && random_loss < 0.1; }

  /// A burst is followed only while it arrives, so peers share decoders. Two that collide lose their parity.
  wire::ParityDecoder& decoder_for(PeerIndex peer) { return decoders_[number(peer) % decoders_.size()]; }

 private:
  std::array<wire::ParityDecoder, 32> decoders_;
};

}  // namespace sennit::reliable
