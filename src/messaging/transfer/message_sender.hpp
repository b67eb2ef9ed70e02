#pragma once

#include <cstdint>
#include <optional>

#include "messaging/backpressure/held_sends.hpp"
#include "messaging/completions.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "messaging/transfer/plain_send.hpp"
#include "messaging/transfer/requests.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The sending half of the eager and rendezvous protocols. Each message's header goes out in posting order, followed by
/// up to `eager_bytes` of its payload unless the peer has advised against that. For a longer message the header is also
/// the request to send (RTS), and the rest follows the peer's clear-to-send (CTS), whose round trip the eager part
/// hides, as in the EFA provider's long-CTS protocol. The peer's delivery ACK ends the send.
///
/// Methods that take a control message return false if it is malformed. Those that make a record return false if there
/// is none.
class MessageSender {
 public:
  MessageSender(PeerStates& peer_states, ControlMessages& control_messages, Completions& completions,
                Statistics& statistics, Requests& requests, const Settings& settings)
      : peer_states_(peer_states),
        control_messages_(control_messages),
        completions_(completions),
        statistics_(statistics),
        eager_bytes_(eager_bytes_in(settings)),
        requests_(requests),
        held_(peer_states, requests) {}

  Status send(PeerIndex to, Tag tag, const ConstIoVec& data, const SendOptions& options, bool injected);
  /// See `Messenger::send_plain`.
  template <PlainSend kForm>
  bool send_plain(PeerState& peer_state, Tag tag, ConstBytes data, const SendOptions& options);

  /// The bytes of headers and eager parts of messages that have yet to begin. `PeerState::owed_bytes` counts the rest.
  static std::uint64_t backlog(const PeerState& peer_state);
  bool next_candidate(PeerState& peer_state, OutRecord& record);
  bool next_message(PeerState& peer_state, std::size_t room, OutRecord& record);
  static bool next_rendezvous_data(PeerState& peer_state, Stage lane, std::size_t room, OutRecord& record);

  bool answer(PeerState& peer_state, Request& request, Status status);
  bool take(PeerState& peer_state, const ClearToSend& control_message);
  bool take(PeerState& peer_state, const HoldMessages& control_message);
  static bool take(PeerState& peer_state, const EagerAdvice& control_message);
  static bool take(PeerState& peer_state, const SkipEager& control_message);
  template <class ControlMessage>
  bool take(PeerState& peer_state, const ControlMessage& control_message) {
    return held_.take(peer_state, control_message);
  }

  void session_ended(PeerState& peer_state);

 private:
  Status post(const Requests::Draft& draft, Tag tag);
  [[gnu::noinline]] Status post_pieces(const Requests::Draft& draft, Tag tag);
  [[gnu::noinline, gnu::flatten]] Status post_strided(PeerIndex to, Tag tag, const ConstIoVec& data,
                                                      SendOptions options, bool injected);
  /// The short path: a message that has nothing to queue behind leaves from its post, if the transport can take it.
  bool send_now(PeerState& peer_state, const Requests::Draft& draft, Tag tag, std::uint32_t id, ConstBytes payload,
                bool awaited);
  [[gnu::noinline]] bool send_behind_control_messages(PeerState& peer_state, const PushedMessage& message,
                                                      bool awaited);
  void describe(Request& request, Tag tag, bool untagged);
  /// Copies the message and reports success at once. Returns nothing if it cannot, and it must then be sent as usual.
  [[gnu::noinline, gnu::flatten, gnu::hot]] std::optional<Status> send_buffered(PeerIndex to, Tag tag,
                                                                                const ConstIoVec& data,
                                                                                const SendOptions& options);
  std::uint64_t eager_size(const Request& request) const {
    return request.buffer.size <= kInlineBytes ? request.buffer.size : std::min(request.buffer.size, eager_bytes_);
  }
  [[gnu::noinline]] bool next_any_message(PeerState& peer_state, std::size_t room, OutRecord& record);
  static void announce(Request& request, std::uint8_t flags, std::size_t room, OutRecord& record);
  static void cut_eager_part(PeerState& peer_state);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  Completions& completions_;
  Statistics& statistics_;
  const std::uint64_t eager_bytes_;
  const std::uint64_t whole_bytes_ =
      std::max<std::uint64_t>(eager_bytes_, kInlineBytes);  ///< The most that leave whole.
  Requests& requests_;
  HeldSends held_;
};

}  // namespace sennit::messaging
