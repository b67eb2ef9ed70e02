#include "messaging/arbiter.hpp"

namespace sennit::messaging {

void Arbiter::hold(Link& link, std::uint32_t message_id) {
  Holding* holding = slab_.take();
  if (holding == nullptr) return commons_.links.abort(link.peer, Errc::out_of_resources);
  *holding = {.cleared = receives_.posted().next_order(), .peer = link.peer, .id = holding->id, .lent = true};
  link.holding = holding;
  resting_.push_back(*holding);
  announced(link, false);
  commons_.notices.urgent(link, Hold{message_id});
}

void Arbiter::announced(Link& link, bool matched) {
  if (matched) {
    ++commons_.statistics.held_bypassed;
    link.holding->bypassed = true;
  } else {
    ++commons_.statistics.early_held;
    ++link.holding->forgotten;
  }
}

std::uint32_t Arbiter::holders(PeerIndex source) const {
  if (source == kAnySource) return slab_.lent();
  const Link* link = commons_.links.find(source);
  return link && link->holding;
}

void Arbiter::wake_for(PeerIndex source) {
  if (source == kAnySource) {
    // Those that go back to rest join behind the last.
    for (const Holding* last = resting_.back(); last != nullptr;) {
      Holding& holding = *resting_.front();
      if (&holding == last) last = nullptr;
      wake(holding);
    }
  } else if (Holding* holding = commons_.links.find(source)->holding; holding && holding->hook.linked()) {
    wake(*holding);
  }
}

// The peer whose message went, and one other in turn: constant work, yet nobody is passed over for long.
void Arbiter::offer_room(Link& link) {
  if (link.holding && link.holding->hook.linked() && refill_size(*link.holding) != 0) wake(*link.holding);
  if (Holding* other = resting_.pop_front(); other && !refill(*other)) resting_.push_back(*other);
}

void Arbiter::wake(Holding& holding) {
  resting_.remove(holding);
  next_round(holding);
}

Receive* Arbiter::still_posted(const Holding::Asked& asked) {
  return asked.receive->hook.linked() && asked.receive->order == asked.order ? asked.receive : nullptr;
}

Receive* Arbiter::wanting(const Link& link) {
  const Holding& holding = *link.holding;
  return holding.voided || holding.bypassed ? nullptr : still_posted(next_asked(holding));
}

// The mark need not pass the receive: it is gone now, or is a multi-receive that wants more.
void Arbiter::offer_accepted(Link& link, bool taken) {
  ++commons_.statistics.offers_accepted;
  link.holding->forgotten -= taken;
  answered(*link.holding);
}

void Arbiter::offer_declined(Link& link) {
  ++commons_.statistics.offers_declined;
  link.holding->voided = true;
  answered(*link.holding);
}

void Arbiter::nothing_offered(Link& link) {
  Holding& holding = *link.holding;
  if (!holding.voided) {
    holding.cleared = next_asked(holding).order + 1;
    if (Receive* receive = still_posted(next_asked(holding))) not_held_here(*receive);
  }
  answered(holding);
}

void Arbiter::refilled(Link& link) {
  ++commons_.statistics.held_refilled;
  early_.release_headers(link, 1);
  --link.holding->forgotten;
  answered(*link.holding);
}

void Arbiter::not_held_here(Receive& receive) {
  if (receive.is_peek() && --receive.outstanding == 0) receives_.fail(receive, Errc::no_message);
}

void Arbiter::answered(Holding& holding) {
  if (--holding.answers_due == 0) next_round(holding);
}

// The two kinds take turns, so that neither can starve the other.
void Arbiter::next_round(Holding& holding) {
  if (holding.forgotten == 0) {
    Link& link = link_of(holding);
    commons_.notices.urgent(link, Release{});
    return end(link);
  }
  const bool begun = holding.refilling ? ask(holding) || refill(holding) : refill(holding) || ask(holding);
  if (!begun) resting_.push_back(holding);
}

bool Arbiter::ask(Holding& holding) {
  Link& link = link_of(holding);
  std::vector<Holding::Asked>& asked = holding.asked;
  asked.clear();
  const auto add = [&](Receive& receive) {
    // A multi-receive comes before later receives for as long as it lasts, so it has the rest of the round.
    asked.resize(receive.role == Role::multi_receive ? kRoundWants : asked.size() + 1, {&receive, receive.order});
    return asked.size() < kRoundWants;
  };
  if (!try_allocating([&] { receives_.posted().for_each_from(link, holding.cleared, add); })) {
    commons_.links.abort(link.peer, Errc::out_of_resources);
    return false;
  }
  if (asked.empty()) return false;

  holding.answers_due = asked.size();
  holding.refilling = holding.bypassed = holding.voided = false;
  commons_.statistics.wants_sent += asked.size();
  commons_.notices.urgent(link, Round{static_cast<std::uint8_t>(asked.size())});
  for (const auto& [receive, order] : asked) {
    const Pattern& pattern = receive->pattern;
    commons_.notices.urgent(link,
                            Want{pattern.tag, pattern.ignore, pattern.untagged, receive->role == Role::peek_look});
  }
  return true;
}

bool Arbiter::refill(Holding& holding) {
  const std::uint32_t count = refill_size(holding);
  if (count == 0) return false;
  early_.reserve_headers(link_of(holding), count);
  holding.answers_due = count;
  holding.refilling = true;
  commons_.notices.urgent(link_of(holding), Refill{static_cast<std::uint16_t>(count)});
  return true;
}

// Waits until there is room for a batch that is worth a round trip. A closing endpoint refuses them all, so needs none.
std::uint32_t Arbiter::refill_size(const Holding& holding) const {
  const std::uint64_t most = std::min<std::uint64_t>(holding.forgotten, kRefillMessages);
  if (commons_.closing) return most;
  const std::uint64_t room = early_.header_allowance(link_of(holding));
  const std::uint64_t worthwhile = std::min<std::uint64_t>(most, link_of(holding).early.headers / 4);
  return room >= worthwhile ? std::min(most, room) : 0;
}

void Arbiter::end(Link& link) {
  Holding* holding = std::exchange(link.holding, nullptr);
  if (holding == nullptr) return;
  if (holding->hook.linked()) resting_.remove(*holding);
  if (holding->refilling) early_.release_headers(link, holding->answers_due);
  if (receives_.any_peek_posted()) {
    receives_.posted().for_each_from(link, holding->cleared, [this](Receive& receive) {
      not_held_here(receive);
      return true;
    });
  }
  slab_.give_back(*holding);
}

}  // namespace sennit::messaging
