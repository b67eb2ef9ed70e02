#include "paths/paths.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;
using Purpose = wire::Envelope::Purpose;
using Step = wire::Envelope::Step;

constexpr Duration kExpiryPeriod = 3s;
// Those who still need a relay by then are not about to finish, and must find another.
constexpr Duration kLongestLinger = 1s;

Departure bare(const Path& path) { return {path.next_hop, path.adapter, path.flow}; }

}  // namespace

Departure Paths::choose_departure(const Address& peer, const Turn& turn, Time now) {
  if (!engaged_ && !search_.has_alternatives(peer)) return {.to = peer};
  engage(now);
  Route* route = shared_.peers.route(peer);
  if (route != nullptr) {
    route->used_at = now;
    if (const auto reply = validation_.take_reply(peer, *route, now)) return *reply;
  }
  if (const std::optional<Path> trial = choose_trial(peer, route, turn, now)) {
    ++shared_.statistics.path_trials;
    update_deadline();
    return shared_.wrap(peer, *trial, now, Step::challenge);
  }
  if (turn.is_bulk && shared_.has_several_pairs(peer)) {
    route = shared_.peers.route_or_new(peer, now);
    if (route != nullptr && !route->path.relayed) return depart_striped(peer, *route, turn.bytes, now);
  }
  if (route == nullptr) return {.to = peer};
  if (route->stripe) route->stripe->charge(0, turn.bytes);
  const Path& path = route->path;
  if (path.relayed) shared_.relay_pool->in_use(now);
  const bool hides_source = path.adapter != 0 || path.flow != 0;
  return path.relayed || (turn.needs_source && hides_source) ? shared_.wrap(peer, path, now) : bare(path);
}

std::optional<Path> Paths::choose_trial(const Address& peer, Route* route, const Turn& turn, Time now) {
  const bool on_probation = route != nullptr && route->candidate && !route->candidate->tried_again;
  const bool silent = on_probation ? PathSearch::should_try_candidate(*route->candidate, turn.silence)
                                   : turn.silence.warrants_other_flow();
  if (silent ? !search_.has_alternatives(peer) : !turn.first_contact || !search_.should_start_on_detour(peer, now)) {
    return std::nullopt;
  }
  route = shared_.peers.route_or_new(peer, now);
  if (route == nullptr) return std::nullopt;
  return silent ? search_.next_trial(peer, *route, turn.silence, now) : search_.first_detour(peer, *route, now);
}

Departure Paths::depart_striped(const Address& peer, Route& route, std::size_t bytes, Time now) {
  if (!route.stripe) route.stripe = std::make_unique<Stripe>(shared_.direct_paths_to(peer), route.path);
  const std::uint8_t lane = route.stripe->next(bytes, now);
  const Path& path = route.stripe->path_of(lane);
  if (!path.same_ends({.next_hop = peer})) shared_.statistics.bytes_striped += bytes;
  return {path.next_hop, path.adapter, path.flow, {}, lane};
}

void Paths::session_opened(const Address& peer, Time now) {
  if (!engaged_) return;
  // Between sessions, an incarnation that has since died may have led us to a port that only it had.
  const Route* route = shared_.peers.route(peer);
  if (route != nullptr && !route->path.relayed && route->path.next_hop != peer) session_ended(peer, now);
  take_answer(peer, now);
}

void Paths::session_ended(const Address& peer, Time now) {
  const bool answers_may_come = active_at_ != Time{} && now - active_at_ < shared_.options.longest_round_trip;
  if (!engaged_ && !answers_may_come) return;
  shared_.peers.end_session(peer, now);
  engage(now);
}

// All that this layer sends to a peer unasked is sent from here, so none of it goes to one that is silent.
void Paths::take_answer(const Address& peer, Time now) {
  if (shared_.adapter_pairs.we_have_several() && shared_.peers.adapter_exchange(peer).should_announce(now)) {
    send_adapter_list(peer, Step::challenge, now);
  }
  Route* route = shared_.peers.route(peer);
  if (route != nullptr && route->trial_arrived_at == now) return;
  // During a search by either side, the answer may be to a trial that went by any path.
  if (route == nullptr ||
      !(route->path.relayed || route->searching() || route->candidate || route->reply.path.relayed)) {
    shared_.reachability.answered(machine_of(peer), now);
    if (shared_.opening_window.in_use(now)) shared_.heard(peer, now);
  }
  if (route == nullptr) return;

  route->searching_since = kNever;
  route->candidate.reset();
  if (!route->path.same_ends({.next_hop = peer})) {
    if (const auto path = search_.next_recheck(peer, *route, now)) shared_.send_step(peer, *path, now, Step::challenge);
  }
  if (route->stripe) {
    route->stripe->run(now, shared_.options.flows,
                       [&](const Path& path) { shared_.send_step(peer, path, now, Step::ping); });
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
  const Address& source = envelope->source;
  shared_.heard(relayed ? envelope->via : source, now);

  std::optional<Unwrapped> unwrapped;
  switch (envelope->purpose) {
    case Purpose::deliver:
    case Purpose::relayed:
      validation_.take(*envelope, shared_.path_back(*envelope, adapter), body.empty(), arrived, now);
      if (!body.empty()) unwrapped = {source, body};
      break;
    case Purpose::forward:
      shared_.key.toggle_mask(bytes);
      relay_.forward(*envelope, bytes, now);
      note_relaying(now);
      break;
    case Purpose::relay_query:
      if (!closing_) relay_.answer_query(source, now);
      break;
    case Purpose::relay_report:
      if (shared_.relay_pool) shared_.relay_pool->take_report(source, body, now);
      break;
    case Purpose::adapter_list:
      take_adapter_list(*envelope, body, now);
      break;
  }
  engage(now);
  update_deadline();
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
  shared_.send_message(peer, Purpose::adapter_list, now, std::span(body).first(sizeof nonces->ours + list.size()),
                       step);
}

void Paths::take_adapter_list(const wire::Envelope& envelope, ConstBytes body, Time now) {
  const Address& peer = envelope.source;
  const std::optional<Client::Nonces> nonces = shared_.client.session_with(peer);
  if (!nonces || body.size() < sizeof nonces->theirs || load<std::uint64_t>(body.data()) != nonces->theirs) return;
  const bool asks = envelope.step == Step::challenge;
  shared_.peers.adapter_exchange(peer).take_list(body.subspan(sizeof nonces->theirs), !asks);
  if (asks) send_adapter_list(peer, Step::response, now);
}

void Paths::engage(Time now) {
  engaged_ = true;
  active_at_ = now;
  if (expire_at_ == kNever) next_deadline_ = std::min(next_deadline_, expire_at_ = now + kExpiryPeriod);
}

void Paths::update_deadline() {
  const Time relayed_until = relaying_ ? std::min(relay_.needed_until(), leave_by_) : kNever;
  next_deadline_ =
      std::min({expire_at_, relayed_until, shared_.relay_pool ? shared_.relay_pool->next_deadline() : kNever});
}

void Paths::note_relaying(Time now) {
  if (closing_) leave_by_ = std::min(leave_by_, now + kLongestLinger);
  relaying_ = now < std::min(relay_.needed_until(), leave_by_);
}

void Paths::run_timers(Time now) {
  note_relaying(now);
  if (shared_.relay_pool) {
    shared_.relay_pool->run(now, [&](const Address& member) {
      ++shared_.statistics.relay_queries;
      shared_.send_message(member, Purpose::relay_query, now);
    });
  }
  if (now >= expire_at_) {
    shared_.peers.expire(now);
    shared_.reachability.expire(now);
    // What is heard matters only to searches, so it alone keeps nothing going.
    const bool pool_active = shared_.relay_pool && shared_.relay_pool->next_deadline() != kNever;
    engaged_ = !shared_.peers.empty() || pool_active || shared_.adapter_pairs.we_have_several();
    // An idle endpoint sleeps. What it still holds expires once it sends again.
    expire_at_ = now - active_at_ < kExpiryPeriod ? now + kExpiryPeriod : kNever;
  }
  update_deadline();
}

PathReport Paths::report(const Address& peer) const {
  const Route* route = shared_.peers.route(peer);
  if (route == nullptr) return {.path = {.next_hop = peer}};
  PathReport report{route->path, route->searching()};
  if (route->stripe) {
    report.adapter_pairs = route->stripe->paths();
    report.adapter_pairs_up = route->stripe->paths_up();
  }
  return report;
}

}  // namespace sennit::paths
