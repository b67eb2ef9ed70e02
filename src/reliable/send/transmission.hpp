// One turn of one active session, like one call of a QUIC stack's packet builder.
//
// A turn pulls records from the client as far as the peer's grant allows, and then sends the ranges that were lost, the
// new data, and an ACK frame. The frame rides in the last packet, where there is usually room for it.
//
// Invariant: a turn's data shares one timestamp and leaves in order of offset, and an ACK frame that travels alone
// after it has a later timestamp. Loss detection relies on both.
#pragma once

#include "reliable/shared_state.hpp"

namespace sennit::reliable {

class Transmission {
 public:
  Transmission(SharedState& shared, ActiveSession& active, Time now);

  /// Sends at most `most_packets` of new data. Returns whether the active session could send more at once.
  bool run(std::size_t most_packets);
  /// Sends an ACK frame alone, with the request that ends the session.
  void send_last(wire::AckRequest last_request);

 private:
  enum class Carries : std::uint8_t { new_data, retransmission, copy };

  /// Pulls records from the client until the stream holds `room` unsent bytes, or may take no more.
  void fill_stream(std::size_t room);
  /// Asks for the path of this turn, whose envelope may leave less room in each packet.
  void choose_path(bool is_probe);
  bool may_pull() const;
  bool can_go_on() const;
  void send_retransmissions();
  /// Has a large burst built where the provider need not copy it.
  void send_new_data();
  /// Whether the next ACK frame is a padded probe or answer.
  bool pads() const { return active_.owes_padded_probe || active_.padded_answers_owed != 0; }
  /// Whether these are the turn's last bytes, and leave room for the ACK frame in their packet.
  bool ack_fits_after(wire::Range range) const;
  void send_lone_ack(Carries carries = Carries::new_data);
  /// False if the packet builder is full.
  bool send_packet(wire::Range range, Carries carries, bool with_ack);
  // Each adds the stream bytes to the packet, and seals it.
  void end_checksummed(wire::Range range);
  void end_encrypted(wire::Range range, bool with_ack);
  void add_ack(wire::Range range, Carries carries);
  void add_padding(std::size_t stream_bytes);

  SharedState& shared_;
  ActiveSession& active_;
  SendState& out_;
  paths::Departure departure_;
  Time now_;
  wire::Timestamp timestamp_ = 0;  ///< 0 until a packet needs one.
  std::size_t payload_;            ///< Of a full packet.
  std::size_t ack_bytes_;          ///< Of our ACK frame.
  std::uint64_t backlog_ = 0;      ///< What the client has left.
  std::size_t packets_ = 0;
  std::vector<std::byte> hello_;  ///< The confirmation that follows each packet, if the peer may not hold the session.
  TurnEnd end_;
  wire::AckRequest ack_request_ = wire::AckRequest::nothing;
  bool sent_retransmission_ = false;
  bool sent_new_data_ = false;
  bool sent_ack_ = false;
  bool jammed_ = false;  ///< The packet builder is full.
};

}  // namespace sennit::reliable
