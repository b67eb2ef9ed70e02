#pragma once

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {

/// Reads one peer's records, hands each to its mechanism, and steers its payload. It lives for one call.
class RecordInput {
 public:
  RecordInput(Mechanisms& mechanisms, PeerState& peer_state) : mechanisms_(mechanisms), peer_state_(peer_state) {}

  /// The short path, after TCP's header prediction. It takes the two commonest records, which leave nothing behind to
  /// keep for the peer. For any other it does nothing, and returns false.
  bool take_predicted(ConstBytes header, std::size_t payload_size, ConstBytes first);
  /// Takes in a record of any kind. A malformed one aborts the session.
  [[gnu::noinline]] void take_any(ConstBytes header, std::size_t payload_size, ConstBytes first);
  /// Takes in a pushed message. The peer state may be gone afterwards, unless the message was placed.
  Reception take_pushed(const PushedMessage& pushed);
  /// Ends the pushed send with this id, which the transport says has been delivered.
  void take_delivery(std::uint32_t id);
  Landing landing();
  void landed(std::size_t size);
  void payload_lost();

 private:
  using Into = PeerState::Arrival::Into;

  struct Payload {
    std::size_t size;
    ConstBytes first;

    /// Call once the header's fields have been read: any bytes left in it are an inline payload. False if the record is
    /// malformed.
    bool settle(const HeaderReader& header);
  };

  /// The next bytes of the payload, if the transport cannot put them in their place. See `Staging`.
  struct Staged {
    std::size_t room = 0;            ///< How many of them there may be. 0 if the transport can place them.
    const Buffer* buffer = nullptr;  ///< The buffer that they go into, or null if they are the responder's.
    std::uint64_t offset = 0;
  };

  Staged staged() const { return mechanisms_.buffers.staging() == nullptr ? Staged{} : find_staged(); }
  [[gnu::noinline]] Staged find_staged() const;
  [[gnu::noinline]] void place(const Staged& where, ConstBytes bytes);
  Landing landing_in_place();
  /// Counts so many bytes of the payload as placed or discarded.
  void advance(std::size_t size);

  bool take_strides(HeaderReader& header, Payload& payload);
  bool take_expected(ConstBytes header, std::size_t payload_size, ConstBytes first);
  bool take_lone_delivery_ack(ConstBytes header, std::size_t payload_size);
  [[gnu::noinline]] void take_unplaced(const PushedMessage& pushed);
  MessageHeader message_header(std::uint8_t first_byte, MessageFields fields) const;
  /// Ends the session over something malformed.
  [[gnu::cold]] void reject();
  void watch_if_kept();
  bool take_record(HeaderReader& header, Payload& payload);
  bool take_message(std::uint8_t first_byte, HeaderReader& header, Payload& payload);
  bool take_rma_operation(std::uint8_t first_byte, HeaderReader& header, Payload& payload);
  bool take_rma_payload(std::uint8_t first_byte, const Payload& payload);
  void prefetch_acknowledged(HeaderReader header) const;
  bool take_control_message(HeaderReader& header);
  template <class ControlMessage>
  bool pass_to_sender(HeaderReader& header);
  bool take_answer(std::uint32_t id, Status status);
  bool pour(Into into, std::uint32_t id, const Payload& payload);

  Mechanisms& mechanisms_;
  PeerState& peer_state_;
};

}  // namespace sennit::messaging
