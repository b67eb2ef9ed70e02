// What the receiving side keeps: receives, the messages on their way into them, and messages that came before their
// receives.
#pragma once

#include <array>
#include <cstdint>

#include "base/intrusive_list.hpp"
#include "messaging/matching/envelope.hpp"
#include "messaging/memory/buffer.hpp"

namespace sennit::messaging {

enum class Role : std::uint8_t { receive, multi_receive, discard, peek_look, peek_claim, peek_discard };

/// A receive, peek or discard of ours, from posting to its last completion.
struct Receive {
  ListHook<Receive> hook;  ///< Linked while it is posted.
  Pattern pattern;
  std::uint64_t order = 0;  ///< Grows with each one that is posted. Once it has matched, the claim of its message.
  std::uint32_t id = 0;
  bool lent = false;
  bool quiet = false;
  bool accepting = true;  ///< It may be given another message.
  Role role = Role::receive;
  Buffer buffer;
  void* context = nullptr;
  Counter* counter = nullptr;
  std::uint64_t used = 0;      ///< Bytes of the buffer that messages have been given.
  std::uint64_t min_free = 0;  ///< Multi-receives.
  std::uint32_t label = 0;
  std::uint32_t posted_at = 0;
  /// Deliveries under way; or, for a peek, peers that have yet to say whether they hold a match.
  std::uint32_t outstanding = 0;
  Errc ending = Errc::ok;  ///< Why it stopped accepting, if it was not by being matched.

  bool is_peek() const { return role >= Role::peek_look; }
};

/// A matched message whose bytes have not all come.
struct Delivery {
  ListHook<Delivery> hook;
  MessageHeader message;
  Receive* receive = nullptr;
  std::uint64_t start = 0;   ///< Its place in the receive's buffer.
  std::uint64_t wanted = 0;  ///< As much of it as fits there.
  std::uint64_t filled = 0;
  std::uint32_t id = 0;
  bool lent = false;
};

/// A message that came before its receive, or that a peek has claimed.
struct UnexpectedMessage {
  ListHook<UnexpectedMessage> peer_hook;
  ListHook<UnexpectedMessage> arrival_hook;  ///< Not linked once it is claimed.
  MessageHeader message;                     ///< Its `eager` is the size of `payload`: 0 if that was dropped.
  std::byte* payload = nullptr;
  Claim claim{};
  std::uint32_t filled = 0;
  std::uint32_t arrived_at = 0;
  std::uint32_t id = 0;
  bool lent = false;
  Errc lost = Errc::ok;  ///< Claimed, and then its session ended for this reason.
  /// `payload` points here if it fits, and then counts against no budget.
  std::array<std::byte, 18> tiny;

  const Envelope& envelope() const { return message.envelope; }
  ConstBytes bytes() const { return {payload, filled}; }
};

using ReceiveList = IntrusiveList<Receive, &Receive::hook>;
using PeerUnexpectedList = IntrusiveList<UnexpectedMessage, &UnexpectedMessage::peer_hook>;

}  // namespace sennit::messaging
