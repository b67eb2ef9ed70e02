// What the receiving side keeps: receives, the messages on their way into them, and messages that came before their
// receives.
#pragma once

#include <array>
#include <cstdint>

#include "base/intrusive_list.hpp"
#include "messaging/matching/envelope.hpp"
#include "messaging/memory/buffer.hpp"

namespace sennit::messaging {

enum class Role : std::uint8_t { receive, multi_receive, discard, watch, peek_look, peek_claim, peek_discard };

/// A receive, peek, discard or watch of ours, from posting to its last completion.
struct Receive {
  /// The link in the list of posted receives. The receive is in it for as long as it waits for a message.
  ListHook<Receive> hook;
  Pattern pattern;
  /// While it is posted, its position in the order of posting. Once it has matched, the claim of its message.
  std::uint64_t order = 0;
  std::uint32_t id = 0;
  bool lent = false;
  bool quiet = false;
  /// Whether it can still be matched with a message. False once it is used up, canceled or failed.
  bool accepting = true;
  bool disowned = false;  ///< Whether the application's buffer has gone. See `Disowning`.
  bool outlasts_closing = false;
  bool beyond_limit = false;  ///< Whether it was admitted to a full queue as its peer's only one, and takes no place.
  /// Whether it is a tagged receive into one piece, which takes a place and wants only a completion in the queue.
  bool is_plain = false;
  Role role = Role::receive;
  Buffer buffer;
  void* context = nullptr;
  Counter* counter = nullptr;
  std::uint64_t used = 0;      ///< The bytes of the buffer that have been assigned to messages so far.
  std::uint64_t min_free = 0;  ///< For a multi-receive: it ends when fewer than this many bytes of its buffer are free.
  std::uint32_t label = 0;
  std::uint32_t posted_at = 0;
  /// How many matched messages are still arriving into it. For a peek, how many peers have yet to say whether they hold
  /// a match.
  std::uint32_t outstanding = 0;
  /// The error for which it stopped accepting messages, or `ok` if it has not or was simply matched.
  Errc ending = Errc::ok;

  bool is_peek() const { return role >= Role::peek_look; }
  Operation operation() const {
    if (is_peek()) return Operation::peek;
    return role == Role::discard ? Operation::discard : role == Role::watch ? Operation::watch : Operation::receive;
  }
};

/// A matched message whose bytes have not all come.
struct Delivery {
  ListHook<Delivery> hook;
  MessageHeader message;
  Receive* receive = nullptr;
  std::uint64_t start = 0;   ///< The offset in the receive's buffer at which the message begins.
  std::uint64_t wanted = 0;  ///< How many of the message's bytes will be placed: its size, or less if it is truncated.
  std::uint64_t filled = 0;
  std::uint32_t id = 0;
  bool lent = false;
  bool has_gap = false;  ///< Whether its sender has lost some of the bytes that `filled` counts.
  bool in_doubt =
      false;      ///< Whether it lacks no bytes, but only a sign that its sender lives. It may then be a peek's.
  Claim claim{};  ///< For a peek that claims the message.
  /// While it is parked, where the bytes from `parked_from` to `wanted` go in place of the receive's buffer. Else null.
  std::byte* parked = nullptr;
  std::uint64_t parked_from = 0;
};

/// A message that came before its receive, or that a peek has claimed.
struct UnexpectedMessage {
  ListHook<UnexpectedMessage> peer_hook;
  /// The link in the list of all unclaimed messages, in order of arrival. A claimed message is not in it.
  ListHook<UnexpectedMessage> arrival_hook;
  /// The message's header. Its `eager` is the size of `payload`, which is 0 if the eager bytes were dropped.
  MessageHeader message;
  std::byte* payload = nullptr;
  Claim claim{};
  std::uint32_t filled = 0;
  std::uint32_t arrived_at = 0;
  std::uint32_t id = 0;
  bool lent : 1 = false;
  bool precedes_adopted : 1 = false;  ///< Whether a later message outlived the session. It is set when that ends.
  /// The error with which its session ended, if it was not adopted and yet has to stay: a peek had claimed it, or a
  /// later message was adopted. Otherwise `ok`.
  Errc lost = Errc::ok;
  /// Room for a tiny payload. `payload` points here if it fits, and then counts against no budget.
  std::array<std::byte, 18> tiny;

  const Envelope& envelope() const { return message.envelope; }
  ConstBytes bytes() const { return {payload, filled}; }
};

using ReceiveList = IntrusiveList<Receive, &Receive::hook>;
using PeerUnexpectedList = IntrusiveList<UnexpectedMessage, &UnexpectedMessage::peer_hook>;

}  // namespace sennit::messaging
