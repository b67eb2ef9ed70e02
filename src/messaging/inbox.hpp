#pragma once

#include <cstdint>

#include "messaging/arbiter.hpp"
#include "messaging/deliveries.hpp"
#include "messaging/early_messages.hpp"
#include "messaging/receives.hpp"

namespace sennit::messaging {

/// Matches. A message goes to the earliest posted receive that fits it, and a receive takes the earliest message that
/// fits it; whichever comes first waits for the other.
///
/// Methods that take a record return false if it is nonsense.
class Inbox {
 public:
  Inbox(Commons& commons, const Settings& settings);

  Status receive(PeerIndex from, Tag tag, const Scatter& buffer, const ReceiveOptions& options);
  Status peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options);
  /// `role` is `receive` or `discard`.
  Status take_claimed(Claim claim, Role role, const Scatter& buffer, const ReceiveOptions& options);

  /// `first` is what has come of the message's eager part.
  bool message_arrived(Link& link, const Announcement& message, ConstBytes first);
  /// A shortcut for a message that has come whole. Returns false, having done nothing, unless the case is the plainest.
  bool place_expected(Link& link, const Announcement& message, const std::byte* payload) {
    if (link.eager_delivery || link.early.arriving || link.holding) return false;
    Receive* receive = receives_.posted().oldest(link);
    if (receive == nullptr || !receive->pattern.matches(message.envelope) || receive->role != Role::receive ||
        receive->buffer.pieces != 0 || receive->buffer.size < message.size) {
      return false;
    }
    deliveries_.deliver_whole(link, *receive, message, {payload, message.size});
    return true;
  }
  bool no_offer_arrived(Link& link);

  /// Where the eager bytes that come next belong; empty if they are not wanted.
  static Bytes eager_landing(const Link& link);
  void eager_landed(Link& link, std::size_t size);

  static bool waiting_on(const Link& link) {
    return !link.posted.empty() || !link.deliveries.empty() || Arbiter::answer_due(link);
  }
  void session_ended(Link& link, Errc reason);
  void begin_close();

  Receives& receives() { return receives_; }
  Deliveries& deliveries() { return deliveries_; }
  const EarlyMessages& early() const { return early_; }

 private:
  static constexpr std::uint64_t kEveryReceive = ~std::uint64_t{0};

  bool held_message_arrived(Link& link, Announcement message, ConstBytes first);
  bool offer_arrived(Link& link, const Announcement& message, ConstBytes first);
  bool match(Link& link, const Announcement& message, ConstBytes first, std::uint64_t posted_before);
  bool give(Link& link, Receive& receive, const Announcement& message, ConstBytes first);
  void give_early(Receive& receive, Early& early);
  Early* keep(Link& link, const Announcement& message, ConstBytes first);
  void show(Receive& peek, const Announcement& message, Status status, Claim claim = {});
  void refuse(Link& link, const Announcement& message);

  Commons& commons_;
  Receives receives_;
  Deliveries deliveries_;
  EarlyMessages early_;
  Arbiter arbiter_;
};

}  // namespace sennit::messaging
