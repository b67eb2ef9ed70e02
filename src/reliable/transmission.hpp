#pragma once

#include "reliable/commons.hpp"

namespace sennit::reliable {

/// One turn of one link: its repairs, then as much new data as the turn and the grant allow, and a control block in
/// the last packet, where there is usually room for it.
class Transmission {
 public:
  Transmission(Commons& commons, Link& link, Time now);

  /// Sends at most `most_packets` of new data. Returns whether the link could send more at once.
  bool run(std::size_t most_packets);
  /// Sends a control block alone, with these last words.
  void say(wire::Ask farewell);

 private:
  enum class Carries : std::uint8_t { new_data, repair };

  /// Pulls records from the client until the stream holds `room` unsent bytes, or may take no more.
  void fill_stream(std::size_t room);
  bool may_pull() const;
  bool can_go_on() const;
  void send_repairs();
  void send_new_data();
  void send_lone_control();
  /// False if the outbox is full.
  bool send_packet(wire::Range range, Carries carries, bool with_control);
  void add_control(wire::Offset offset);

  Commons& commons_;
  Link& link_;
  Outflow& out_;
  const Address& address_;
  Time now_;
  wire::Stamp stamp_ = 0;      ///< 0 until a packet needs one.
  std::size_t payload_;        ///< Of a full packet.
  std::size_t control_bytes_;  ///< Of our control block.
  std::uint64_t backlog_ = 0;  ///< What the client has left.
  std::size_t packets_ = 0;
  wire::Ask ask_ = wire::Ask::nothing;
  bool sent_repair_ = false;
  bool sent_new_data_ = false;
  bool sent_control_ = false;
  bool jammed_ = false;  ///< The outbox is full.
};

}  // namespace sennit::reliable
