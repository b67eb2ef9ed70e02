#pragma once

#include <cstdint>

#include "messaging/backpressure/receiver_backpressure.hpp"
#include "messaging/completions.hpp"
#include "messaging/matching/receives.hpp"
#include "messaging/matching/returned_messages.hpp"
#include "messaging/matching/unexpected_messages.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "messaging/transfer/message_receiver.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The tag-matching engine, with MPI's two queues and its ordering rule. A message goes to the earliest posted receive
/// that fits it, and a new receive takes the earliest unexpected message that fits it. So no posted receive ever
/// matches an unclaimed unexpected message, and messages from one peer match in the order in which they were sent (P2).
///
/// Methods that take a record return false if it is malformed.
class TagMatcher {
 public:
  TagMatcher(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers, Completions& completions,
             Sink& sink, Statistics& statistics, const Settings& settings);

  Status receive(PeerIndex from, Tag tag, const IoVec& buffer, const ReceiveOptions& options);
  /// See `Messenger::receive_plain`.
  bool receive_plain(PeerState& source, Tag tag, Bytes buffer, const ReceiveOptions& options) {
    return returned_.empty() && unexpected_.empty() && source.backpressure == nullptr &&
           receives_.post_plain(source, tag, buffer, options);
  }
  Status peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options);
  /// Receives or discards, as `role` says, the message that a peek has claimed.
  Status take_claimed(Claim claim, Role role, const IoVec& buffer, const ReceiveOptions& options);

  /// Matches a new message, or keeps it as unexpected. `first` is as much of its eager part as has arrived.
  bool message_arrived(PeerState& peer_state, const MessageHeader& message, ConstBytes first);
  /// A shortcut for a message that has come whole: the receive that it matches, if that is a plain one, has room and
  /// may be filled at once. Otherwise null, and the message must go to `message_arrived`.
  Receive* expecting(const PeerState& peer_state, const Envelope& envelope, std::size_t size) {
    if (is_occupied(peer_state)) [[unlikely]] {
      return nullptr;
    }
    Receive* receive = receives_.posted().earliest(peer_state, envelope);
    return receive != nullptr && receive->role == Role::receive && size <= receive->buffer.size ? receive : nullptr;
  }
  /// A shortcut of that and `MessageReceiver::place_whole`, for the oldest receive that names the peer.
  bool place_plain(PeerState& peer_state, const PushedMessage& message) {
    if (is_occupied(peer_state) || peer_state.aborted || receiver_.has_doubts() || (message.flags & kUntagged) != 0 ||
        !receives_.succeed_plain(peer_state, message)) [[unlikely]] {
      return false;
    }
    ++statistics_.messages_received;
    return true;
  }
  Reception reception_after_placing(const PeerState& peer_state) {
    return receives_.posted().any_for(peer_state) ? Reception::placed : Reception::placed_last;
  }
  bool no_candidate_arrived(PeerState& peer_state);
  /// Call when the peer flushes: it then waits for the delivery ACK of every message that it has sent.
  void flush_arrived(PeerState& peer_state);
  void closing_arrived(PeerState& peer_state) { unexpected_.adopt_all(peer_state); }

  /// Where to copy the next eager bytes that come from the peer. Empty if they are to be discarded.
  static Bytes eager_landing(const PeerState& peer_state);
  void eager_landed(PeerState& peer_state, std::size_t size);
  void eager_part_withdrawn(PeerState& peer_state);

  static bool waiting_on(const PeerState& peer_state) {
    return !peer_state.posted.empty() || !peer_state.watches.empty() || MessageReceiver::waiting_on(peer_state);
  }
  void session_ended(PeerState& peer_state, Errc reason);
  /// As `session_ended`, but unmatched receives that name the peer stay posted for its next session.
  void drop_messages(PeerState& peer_state, Errc reason);
  /// Drops the peer's messages that have outlived their sessions.
  void drop_orphans(PeerState& peer_state) { unexpected_.drop_orphans(peer_state, receives_.next_claim()); }
  /// The same, but for those of the incarnation that was last met.
  void drop_earlier_orphans(PeerState& peer_state) {
    unexpected_.drop_orphans(peer_state, returned_.first_of_latest(peer_state.peer));
  }
  void begin_close();

  Receives& receives() { return receives_; }
  ReturnedMessages& returned() { return returned_; }
  MessageReceiver& deliveries() { return receiver_; }
  const UnexpectedMessages& unexpected() const { return unexpected_; }

 private:
  static constexpr std::uint64_t kEveryReceive = ~std::uint64_t{0};

  /// Whether a new message of the peer's needs more than a match and a copy.
  bool is_occupied(const PeerState& peer_state) const {
    return peer_state.eager_delivery || peer_state.unexpected.arriving || peer_state.backpressure || receiver_.parks();
  }
  bool held_message_arrived(PeerState& peer_state, MessageHeader message, ConstBytes first);
  bool give_older_returned(Receive& receive, const MessageHeader& held);
  bool candidate_arrived(PeerState& peer_state, const MessageHeader& message, ConstBytes first);
  bool match(PeerState& peer_state, const MessageHeader& message, ConstBytes first, std::uint64_t posted_before);
  bool give(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes first);
  bool fill_from_returned(Receive& receive);
  bool fill_from_unexpected(Receive& receive);
  void give_unexpected(Receive& receive, UnexpectedMessage& unexpected);
  bool give_in_doubt(Receive& receive, UnexpectedMessage& unexpected);
  UnexpectedMessage* keep_in_order(PeerState& peer_state, const MessageHeader& message, ConstBytes first);
  UnexpectedMessage* keep(PeerState& peer_state, const MessageHeader& message, ConstBytes first);
  void show(Receive& peek, const MessageHeader& message, Status status, Claim claim = {});
  void fail_deliveries(PeerState& peer_state, Errc reason);
  void refuse(PeerState& peer_state, const MessageHeader& message);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  Completions& completions_;
  Statistics& statistics_;
  Receives receives_;
  MessageReceiver receiver_;
  UnexpectedMessages unexpected_;
  ReturnedMessages returned_{peer_states_, completions_, receives_};
  ReceiverBackpressure backpressure_;
};

}  // namespace sennit::messaging
