#include "paths/paths.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;
using Purpose = wire::Envelope::Purpose;
using Step = wire::Envelope::Step;

constexpr Duration kExpiryPeriod = 3s;

Departure bare(const Path& path) { return {path.next_hop, path.adapter, path.flow}; }

}  // namespace

Departure Paths::choose_departure(const Address& peer, const Turn& turn, Time now) {
  if (turn.is_probe || (turn.is_first && search_.neighbours_take_detour(peer, now))) search_.probed(peer, now);
  Route* route = shared_.peers.route(peer);
  if (route != nullptr) {
    route->used_at = now;
    note_activity(now);
    if (route->to_confirm) return shared_.wrap(peer, route->path, now, Step::confirm, *route->to_confirm);
  }
  if (turn.is_bulk && shared_.has_several_pairs(peer)) {
    route = shared_.peers.route_or_new(peer, now);
    if (route != nullptr && !route->path.relayed) return depart_striped(peer, *route, turn.bytes, now);
  }
  if (route == nullptr) return {.to = peer};
  if (route->stripe) route->stripe->charge(0, turn.bytes);
  const Path& path = route->path;
  const bool hides_source = path.adapter != 0 || path.flow != 0;
  return path.relayed || (turn.needs_source && hides_source) ? shared_.wrap(peer, path, now) : bare(path);
}

Departure Paths::depart_striped(const Address& peer, Route& route, std::size_t bytes, Time now) {
  if (!route.stripe) route.stripe = std::make_unique<Stripe>(shared_.direct_paths_to(peer), route.path);
  const std::uint8_t lane = route.stripe->next(bytes, now);
  const Path& path = route.stripe->path_of(lane);
  if (!path.same_ends({.next_hop = peer})) shared_.statistics.bytes_striped += bytes;
  return {path.next_hop, path.adapter, path.flow, {}, lane};
}

void Paths::session_opened(const Address& peer, Time now) {
  // Between sessions, an incarnation that has since died may have led us to a port that only it had.
  const Path path = shared_.path_to(peer);
  if (!path.relayed && path.next_hop != peer) session_ended(peer, now);
  announce_adapters(peer, now);
}

void Paths::session_ended(const Address& peer, Time now) {
  shared_.peers.end_search(peer);
  const bool answers_may_come = shared_.active_at != Time{} && now - shared_.active_at < shared_.options.deadline;
  if (shared_.peers.empty() && !answers_may_come) return;
  shared_.peers.end_session(peer, now);
  note_activity(now);
}

void Paths::answered(const Address& peer, Time now) {
  Route* route = shared_.peers.empty() ? nullptr : shared_.peers.route(peer);
  search_.answered(peer, route, now);
  announce_adapters(peer, now);
  if (route == nullptr) return;
  route->to_confirm.reset();
  if (route->stripe) {
    route->stripe->run(now, shared_.options.flows,
                       [&](const Path& path) { shared_.send_step(peer, path, now, Step::ping); });
  }
}

void Paths::announce_adapters(const Address& peer, Time now) {
  if (shared_.adapter_pairs.we_have_several() && shared_.peers.adapter_exchange(peer).should_announce(now)) {
    send_adapter_list(peer, Step::challenge, now);
  }
}

bool Paths::repeats_last_envelope(ConstBytes bytes) const {
  return last_opened_ && last_opened_->carries_packet() && bytes.size() >= last_sealed_.size() &&
         std::ranges::equal(bytes.first(last_sealed_.size()), last_sealed_);
}

const wire::Envelope* Paths::open(ConstBytes bytes) {
  if (repeats_last_envelope(bytes)) return &*last_opened_;
  last_opened_ = shared_.key.open(bytes, shared_.own());
  if (!last_opened_) return nullptr;
  std::copy_n(bytes.begin(), last_sealed_.size(), last_sealed_.begin());
  return &*last_opened_;
}

std::optional<Unwrapped> Paths::take(Bytes bytes, std::uint8_t adapter, Time arrived, Time now) {
  const wire::Envelope* envelope = open(bytes);
  const bool relayed = envelope != nullptr && envelope->purpose == Purpose::relayed;
  if (envelope == nullptr || (relayed && !shared_.relay_pool)) {
    ++shared_.statistics.dropped_envelopes;
    return std::nullopt;
  }
  const Bytes body = bytes.subspan(wire::Envelope::kBytes);
  std::optional<Unwrapped> unwrapped;
  switch (envelope->purpose) {
    case Purpose::deliver:
    case Purpose::relayed:
      validation_.take(*envelope, shared_.path_back(*envelope, adapter), arrived, now);
      if (!body.empty()) unwrapped = {envelope->source, body};
      break;
    case Purpose::forward:
      shared_.key.toggle_mask(bytes);
      relay_.forward(*envelope, bytes, now);
      break;
    case Purpose::adapter_list:
      take_adapter_list(*envelope, body, now);
      break;
  }
  note_activity(now);
  return unwrapped;
}

// A list begins with its sender's half of the session, so that a late copy means nothing in any other.
void Paths::send_adapter_list(const Address& peer, Step step, Time now) {
  const std::optional<Client::Nonces> nonces = shared_.client.session_with(peer);
  if (!nonces) return;
  const ConstBytes list = shared_.adapter_pairs.list();
  std::array<std::byte, wire::Envelope::kMostBodyBytes> body{};
  store(body.data(), nonces->ours);
  std::ranges::copy(list, &body[sizeof nonces->ours]);
  const ConstBytes message = std::span(body).first(sizeof nonces->ours + list.size());
  const wire::Envelope::Sealed sealed =
      shared_.key.seal({.purpose = Purpose::adapter_list, .step = step, .source = shared_.own()}, peer, message);
  const Path path = shared_.direct_path_to(peer, now);
  shared_.client.send({path.next_hop, path.adapter, path.flow, sealed}, message);
}

void Paths::take_adapter_list(const wire::Envelope& envelope, ConstBytes body, Time now) {
  const Address& peer = envelope.source;
  const std::optional<Client::Nonces> nonces = shared_.client.session_with(peer);
  if (!nonces || body.size() < sizeof nonces->theirs || load<std::uint64_t>(body.data()) != nonces->theirs) return;
  const bool asks = envelope.step == Step::challenge;
  shared_.peers.adapter_exchange(peer).take_list(body.subspan(sizeof nonces->theirs), !asks);
  if (asks) send_adapter_list(peer, Step::response, now);
}

void Paths::note_activity(Time now) {
  shared_.active_at = now;
  expire_at_ = std::min(expire_at_, now + kExpiryPeriod);
}

void Paths::run_timers(Time now) {
  relay_.run(now);
  if (now >= search_.next_deadline()) search_.run(now);
  if (now < expire_at_) return;
  shared_.peers.expire(now);
  // An idle endpoint sleeps. What it still holds expires once it sends again.
  const bool idle = now - shared_.active_at >= kExpiryPeriod;
  expire_at_ = idle ? kNever : now + kExpiryPeriod;
  if (idle && shared_.relay_pool) shared_.relay_pool->forget();
}

PathReport Paths::report(const Address& peer) const {
  const Route* route = shared_.peers.route(peer);
  PathReport report{shared_.path_to(peer), shared_.peers.is_sought(peer)};
  if (route != nullptr && route->stripe) {
    report.adapter_pairs = route->stripe->paths();
    report.adapter_pairs_up = route->stripe->paths_up();
  }
  return report;
}

}  // namespace sennit::paths
