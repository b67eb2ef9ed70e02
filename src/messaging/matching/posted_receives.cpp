#include "messaging/matching/posted_receives.hpp"

#include <algorithm>

namespace sennit::messaging {
namespace {

auto having(const Slab<Receive>& receives, const Pattern& pattern) {
  return [&](std::uint32_t slot) {
    receives.fetch_ahead(slot);
    return receives.in_slot(slot).pattern == pattern;
  };
}

}  // namespace

// From both ends at once: usually either few have been asked about, or few have not.
Receive* PostedReceives::first_from(const ReceiveList& list, std::uint64_t order) {
  Receive* front = list.front();
  for (Receive* back = list.back(); front && front->order < order; back = list.previous(*back)) {
    if (back->order < order) return ReceiveList::next(*back);
    front = ReceiveList::next(*front);
  }
  return front;
}

Receive* PostedReceives::search(const PeerState& peer_state, const Envelope& envelope) {
  return earlier(earliest_in(peer_state.posted, envelope), earliest_in(any_source_, envelope));
}

Receive* PostedReceives::earliest_in(const ReceiveList& list, const Envelope& envelope) {
  int depth = 0;
  for (Receive* receive = list.front(); receive; receive = ReceiveList::next(*receive)) {
    if (receive->pattern.matches(envelope)) return receive;
    // Without memory for the index, the walk goes on.
    if (++depth == kScanDepth && ReceiveList::next(*receive) && catch_up(list)) {
      return look_up(envelope, &list == &any_source_);
    }
  }
  return nullptr;
}

bool PostedReceives::catch_up(const ReceiveList& list) {
  Receive* missing = nullptr;
  for (Receive* receive = list.back(); receive && !indexed(*receive); receive = list.previous(*receive)) {
    missing = receive;
  }
  return try_allocating([&] {
    index_.enter_from<ReceiveList>(
        missing, [](const Receive& receive) { return receive.pattern.hash(); },
        [this](const Receive& receive) { index(receive); });
  });
}

void PostedReceives::index(const Receive& receive) {
  auto use = std::ranges::find(shapes_, receive.pattern.shape(), &ShapeInUse::shape);
  if (use == shapes_.end()) use = shapes_.insert(use, {receive.pattern.shape()});
  index_.push_back(receive.pattern.hash(), slot_of(receive.id), having(receives_, receive.pattern));
  ++use->receives;
}

void PostedReceives::unindex(const Receive& receive) {
  index_.remove(receive.pattern.hash(), slot_of(receive.id));
  const auto use = std::ranges::find(shapes_, receive.pattern.shape(), &ShapeInUse::shape);
  if (--use->receives == 0) shapes_.erase(use);
}

Receive* PostedReceives::look_up(const Envelope& envelope, bool any_source) const {
  Receive* best = nullptr;
  for (const ShapeInUse& use : shapes_) {
    if (use.shape.any_source != any_source) continue;
    const Pattern key = Pattern::of(envelope, use.shape);
    const std::uint32_t slot = index_.front(key.hash(), having(receives_, key));
    if (slot != KeyedQueues::kNone) best = earlier(best, &receives_.in_slot(slot));
  }
  if (best) ReceiveList::prefetch_neighbours(*best);
  return best;
}

}  // namespace sennit::messaging
