#include "messaging/inbox.hpp"

namespace sennit::messaging {

Inbox::Inbox(Commons& commons, const Settings& settings)
    : commons_(commons),
      receives_(commons, settings),
      deliveries_(commons, receives_),
      early_(commons, settings),
      arbiter_(commons, receives_, early_) {}

Status Inbox::receive(PeerIndex from, Tag tag, const Scatter& buffer, const ReceiveOptions& options) {
  const bool multi = options.multi_min_free.has_value();
  if (multi && (!options.untagged || buffer.pieces().size() != 1)) return Errc::invalid_argument;
  Receive* receive = nullptr;
  const Errc refusal = receives_.admit(multi ? Role::multi_receive : Role::receive, buffer, options, true, receive);
  if (refusal != Errc::ok) return refusal;
  receive->pattern = Pattern::of(from, tag, options.ignore, options.untagged);

  // A receive that is gone still reads as not accepting: nothing can have taken its place yet.
  while (Early* early = early_.find(receive->pattern)) {
    give_early(*receive, *early);
    if (!receive->accepting) return {};
  }
  if (receives_.post(*receive)) arbiter_.receive_posted(from);
  return {};
}

Status Inbox::peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  const Role role = action == PeekAction::look    ? Role::peek_look
                    : action == PeekAction::claim ? Role::peek_claim
                                                  : Role::peek_discard;
  Receive* peek = nullptr;
  if (const Errc refusal = receives_.admit(role, {}, options, false, peek); refusal != Errc::ok) {
    return refusal;
  }
  peek->pattern = Pattern::of(from, tag, options.ignore, options.untagged);
  if (Early* early = early_.find(peek->pattern)) {
    give_early(*peek, *early);
  } else if (const std::uint32_t holders = arbiter_.holders(from); holders == 0) {
    receives_.fail(*peek, Errc::no_message);
  } else if (receives_.post(*peek)) {
    ++commons_.statistics.peeks_deferred;
    peek->outstanding = holders;
    arbiter_.receive_posted(from);
  }
  return {};
}

Status Inbox::take_claimed(Claim claim, Role role, const Scatter& buffer, const ReceiveOptions& options) {
  if (commons_.closing) return Errc::closed;
  Early* early = early_.find_claimed(claim);
  if (early == nullptr || options.multi_min_free) return Errc::invalid_argument;
  Receive* receive = nullptr;
  const Errc refusal = receives_.admit(role, buffer, options, false, receive);
  if (refusal != Errc::ok) return refusal;
  receive->pattern = Pattern::of(early->envelope(), {});
  if (early->lost == Errc::ok) {
    give_early(*receive, *early);
  } else {
    receives_.fail(*receive, early->lost);
    early_.forget(*early);
  }
  return {};
}

void Inbox::give_early(Receive& receive, Early& early) {
  if (receive.role == Role::peek_look) return show(receive, early.message, {});
  Link& link = *commons_.links.find(early.envelope().peer);
  if (receive.role == Role::peek_claim) {
    show(receive, early.message, {}, early_.claim(link, early));
  } else {
    commons_.statistics.early_matched_in_flight += link.early.arriving == &early;
    deliveries_.begin(link, receive, early.message, early.bytes());
    early_.remove(link, early);
  }
  arbiter_.header_freed(link);
}

bool Inbox::message_arrived(Link& link, const Announcement& message, ConstBytes first) {
  if (link.eager_delivery || link.early.arriving) return false;
  if (link.holding) [[unlikely]] {
    return held_message_arrived(link, message, first);
  }
  if (message.offer) return false;

  const bool matched = match(link, message, first, kEveryReceive);
  if (!matched) {
    if (commons_.closing) {
      refuse(link, message);
    } else if (early_.header_allowance(link) == 0 || !early_.keep(link, message, first)) {
      arbiter_.hold(link, message.id);
      return true;
    }
  }
  if (message.lean) early_.reconsider_advice(link, message, matched);
  return true;
}

bool Inbox::held_message_arrived(Link& link, Announcement message, ConstBytes first) {
  // The sender must hear at once that it need not hold what we take, so an unfinished eager part is not waited for.
  if (first.size() < message.size) {
    message.eager = 0;
    first = {};
  }
  if (message.offer) return Arbiter::answer_due(link) && offer_arrived(link, message, first);
  arbiter_.announced(link, match(link, message, first, link.holding->cleared));
  return true;
}

bool Inbox::offer_arrived(Link& link, const Announcement& message, ConstBytes first) {
  if (link.holding->refilling) {
    if (commons_.closing) {
      refuse(link, message);
    } else if (!match(link, message, first, kEveryReceive)) {
      keep(link, message, first);
    }
    arbiter_.refilled(link);
  } else if (Receive* receive = Arbiter::wanting(link)) {
    if (link.holding->forgotten == 0 || !receive->pattern.matches(message.envelope)) return false;
    arbiter_.offer_accepted(link, give(link, *receive, message, first));
  } else {
    arbiter_.offer_declined(link);
  }
  return true;
}

bool Inbox::no_offer_arrived(Link& link) {
  if (!Arbiter::answer_due(link) || link.holding->refilling) return false;
  arbiter_.nothing_offered(link);
  return true;
}

// Returns whether the message was taken.
inline bool Inbox::match(Link& link, const Announcement& message, ConstBytes first, std::uint64_t posted_before) {
  while (true) {
    Receive* receive = receives_.posted().earliest(link, message.envelope);
    if (receive == nullptr || receive->order >= posted_before) return false;
    if (give(link, *receive, message, first)) return true;
  }
}

// Returns whether the message was taken, which a peek that only looks does not do.
inline bool Inbox::give(Link& link, Receive& receive, const Announcement& message, ConstBytes first) {
  if (receive.role == Role::peek_look) {
    show(receive, message, {});
    return false;
  }
  if (receive.role != Role::peek_claim) [[likely]] {
    deliveries_.begin(link, receive, message, first);
  } else if (Early* early = keep(link, message, first)) {
    show(receive, message, {}, early_.claim(link, *early));
  } else {
    show(receive, message, Errc::out_of_resources);
  }
  return true;
}

// For a message that can no longer be left with its sender.
Early* Inbox::keep(Link& link, const Announcement& message, ConstBytes first) {
  Early* early = early_.keep(link, message, first);
  if (early == nullptr) {
    commons_.links.abort(link.peer, Errc::out_of_resources);
  } else if (link.holding) {
    commons_.notices.urgent(link, Kept{message.id});
  }
  return early;
}

void Inbox::show(Receive& peek, const Announcement& message, Status status, Claim claim) {
  receives_.conclude(peek, message, receives_.assign(peek, message), status, claim);
}

void Inbox::refuse(Link& link, const Announcement& message) {
  commons_.notices.urgent(link, Failed{message.id, Errc::peer_closed, Outcome::did_not_happen});
}

Bytes Inbox::eager_landing(const Link& link) {
  if (link.eager_delivery) return Deliveries::landing(*link.eager_delivery);
  return link.early.arriving ? EarlyMessages::landing(*link.early.arriving) : Bytes{};
}

void Inbox::eager_landed(Link& link, std::size_t size) {
  if (link.eager_delivery) {
    deliveries_.landed(link, *link.eager_delivery, size);
  } else if (link.early.arriving) {
    EarlyMessages::landed(link, size);
  }
}

void Inbox::session_ended(Link& link, Errc reason) {
  deliveries_.fail_all(link, reason);
  while (Receive* receive = link.posted.front()) receives_.fail(*receive, reason);
  arbiter_.end(link);
  early_.purge(link, reason);
}

// Refusing, rather than ignoring, spares two peers that close with unmatched sends to each other the whole linger.
void Inbox::begin_close() {
  receives_.cancel_all();
  commons_.links.for_each([this](Link& link) {
    for (PeerEarlyList* list : {&link.early.unclaimed, &link.early.claimed}) {
      while (Early* early = list->front()) {
        refuse(link, early->message);
        early_.remove(link, *early);
      }
    }
  });
  arbiter_.receive_posted(kAnySource);
}

}  // namespace sennit::messaging
