#include "paths/paths.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;
using Purpose = wire::Envelope::Purpose;
using Step = wire::Envelope::Step;

constexpr Duration kExpiryPeriod = 3s;
// After so many losses in a row a feature is suspended, which comes before packets are made smaller. Offload costs far
// more to do without and to test, so a test that it has just passed is repeated only on stronger evidence.
constexpr int kLossesToSuspect = 2, kLossesToSuspectOffloadAgain = 5;

Departure bare(const Path& path) { return {path.next_hop, path.adapter, path.flow}; }

std::unique_ptr<RelayPool> make_relay_pool(const Options& options, MachineNotes& notes, const Secret& job_key) {
  if (!options.detours || options.directory == nullptr) return nullptr;
  return std::make_unique<RelayPool>(*options.directory, notes, options.own(), job_key.derive("relay pool"));
}

}  // namespace

Paths::Paths(Client& client, Statistics& statistics, const Secret& job_key, const Options& options)
    : client_(client),
      statistics_(statistics),
      options_(options),
      key_(job_key),
      relay_pool_(make_relay_pool(options, notes_, job_key)) {}

Departure Paths::depart_with_care(const Address& peer, const Turn& turn, Time now) {
  validate_features(peer, turn, now);  // First, since a ping would overwrite the departure's envelope.
  Departure departure = choose_departure(peer, turn, now);
  departure.ecn = (turn.bytes != 0 || turn.retransmits) && ecn_.allows(peer);
  departure.offload = offload_.allows(peer);
  return departure;
}

void Paths::validate_features(const Address& peer, const Turn& turn, Time now) {
  if (options_.ecn && turn.losses >= kLossesToSuspect && ecn_.suspend(peer)) ++statistics_.ecn_suspended;
  // A lone probe gets through where bursts do not, so silence is no evidence against offload.
  const int enough_losses = offload_.has_just_passed(now) ? kLossesToSuspectOffloadAgain : kLossesToSuspect;
  if (options_.offload && turn.losses >= enough_losses && !turn.is_probe &&
      offload_.suspend(peer, turn.bytes_in_flight))
    ++statistics_.offload_suspended;
  // Pings go only with new data, so they add nothing to what a silent or overloaded peer is sent.
  if (turn.bytes == 0 || turn.losses != 0 || client_.spares(peer, now)) return;
  if (ecn_.poll_ping(peer, now - wire::kTick)) {  // Each kind of ping is known by a timestamp of its own.
    Departure ping = sender_.wrap(peer, peers_.path_to(peer), now - wire::kTick, Step::ping);
    ping.ecn = true;
    client_.send(ping, {});
  }
  if (offload_.poll_ping(peer, now - 2 * wire::kTick)) {
    const Departure ping = sender_.wrap(peer, peers_.path_to(peer), now - 2 * wire::kTick, Step::burst_ping);
    client_.send_burst(peer, ping, offload_.suspect_bytes(peer));
  }
}

Departure Paths::choose_departure(const Address& peer, const Turn& turn, Time now) {
  if (turn.is_probe || (turn.is_first && search_.neighbours_take_detour(peer, now))) search_.probed(peer, now);
  Route* route = peers_.route(peer);
  if (route != nullptr) {
    route->used_at = now;
    note_activity(now);
    if (route->to_confirm) return sender_.wrap(peer, route->path, now, Step::confirm, *route->to_confirm);
  }
  if (turn.is_bulk && peers_.has_several_pairs(peer)) {
    route = peers_.route_or_new(peer, now);
    if (route != nullptr && !route->path.relayed) return depart_striped(peer, *route, turn.bytes, now);
  }
  if (route == nullptr) return {.to = peer};
  if (route->stripe) route->stripe->charge(0, turn.bytes);
  const Path& path = route->path;
  const bool hides_source = path.adapter != 0 || path.flow != 0;
  return path.relayed || (turn.needs_source && hides_source) ? sender_.wrap(peer, path, now) : bare(path);
}

Departure Paths::depart_striped(const Address& peer, Route& route, std::size_t bytes, Time now) {
  // The peer may have told of its other adapters since.
  if (!route.stripe || (route.stripe->paths() == 1 && peers_.has_several_pairs(peer)))
    route.stripe = std::make_unique<Stripe>(peers_.direct_paths_to(peer), route.path);
  const std::uint8_t lane = route.stripe->next(bytes, now);
  const Path& path = route.stripe->path_of(lane);
  if (!path.same_ends({.next_hop = peer})) statistics_.bytes_striped += bytes;
  return {path.next_hop, path.adapter, path.flow, {}, lane};
}

Departure Paths::spread(const Address& peer, const Departure& main, std::size_t bytes, Time now) {
  Route* route = peers_.route_or_new(peer, now);
  if (route == nullptr) return main;
  note_activity(now);
  Departure departure = depart_striped(peer, *route, bytes, now);
  departure.flow = route->stripe->next_flow(departure.lane);
  departure.ecn = main.ecn;
  return departure;
}

void Paths::leave_other_adapter(const Address& peer, Time now) {
  // Between sessions, an incarnation that has since died may have led us to a port that only it had.
  const Path path = peers_.path_to(peer);
  if (!path.relayed && path.next_hop != peer) session_ended(peer, now);
}

void Paths::session_opened(const Address& peer, Time now) {
  leave_other_adapter(peer, now);
  announce_adapters(peer, now);
}

void Paths::session_ended(const Address& peer, Time now) {
  peers_.end_search(peer);
  const bool answers_may_come = active_at() != Time{} && now - active_at() < options_.deadline;
  if (peers_.empty() && !answers_may_come) return;
  peers_.end_session(peer, now);
  note_activity(now);
}

void Paths::answered(const Address& peer, Time now) {
  Route* route = peers_.empty() ? nullptr : peers_.route(peer);
  search_.answered(peer, route, now);
  announce_adapters(peer, now);
  if (route == nullptr) return;
  route->to_confirm.reset();
  if (route->stripe) {
    const std::size_t up_before = route->stripe->paths_up();
    route->stripe->run(now, options_.flows, [&](const Path& path) { sender_.send_step(peer, path, now, Step::ping); });
    statistics_.adapters_failed += up_before - route->stripe->paths_up();
  }
}

std::optional<Time> Paths::found_at(const Address& peer) const {
  if (const Search* search = peers_.search(peer); search != nullptr && search->won_at > search->since)
    return search->won_at;
  const Route* route = peers_.route(peer);
  return route != nullptr ? std::optional(route->changed_at) : std::nullopt;
}

void Paths::announce_adapters(const Address& peer, Time now) {
  if (peers_.adapter_pairs().we_have_several() && peers_.adapter_exchange(peer).should_announce(now)) {
    send_adapter_list(peer, Step::challenge, now);
  }
}

bool Paths::repeats_last_envelope(ConstBytes bytes) const {
  // The tag of a `forward` envelope covers its packet, so each must be checked.
  return last_opened_ && last_opened_->carries_packet() && last_opened_->purpose != Purpose::forward &&
         bytes.size() >= last_sealed_.size() && std::ranges::equal(bytes.first(last_sealed_.size()), last_sealed_);
}

const wire::Envelope* Paths::open(Bytes bytes) {
  if (repeats_last_envelope(bytes)) return &*last_opened_;
  last_opened_ = key_.open(bytes, options_.own());
  if (!last_opened_) return nullptr;
  std::copy_n(bytes.begin(), last_sealed_.size(), last_sealed_.begin());
  return &*last_opened_;
}

bool Paths::is_own_envelope(Bytes quoted, const Address& peer, Time now) const {
  if (wire::claimed_source(quoted) != options_.own()) return false;
  const std::optional<wire::Envelope> envelope = key_.open(quoted.first(wire::Envelope::kBytes), peer);
  if (!envelope || envelope->purpose != Purpose::deliver || envelope->step == Step::none) return false;
  return now - wire::time_of(envelope->timestamp) < options_.deadline;
}

Path Paths::path_back(const wire::Envelope& envelope, std::uint8_t adapter) const {
  if (envelope.purpose == Purpose::relayed) return {.next_hop = envelope.via, .relayed = true};
  return {.next_hop = envelope.via,
          .adapter = adapter,
          .flow = static_cast<std::uint8_t>(envelope.reply_flow % options_.flows),
          .reply_flow = envelope.flow};
}

std::optional<Unwrapped> Paths::take(Bytes bytes, std::uint8_t adapter, Time arrived, Time now) {
  if (repeats_last_envelope(bytes) && last_opened_->step == Step::burst_ping) return std::nullopt;
  const wire::Envelope* envelope = open(bytes);
  if (envelope == nullptr && relay_.forward_for_guest(bytes, now)) {
    note_activity(now);
    return std::nullopt;
  }
  const bool relayed = envelope != nullptr && envelope->purpose == Purpose::relayed;
  if (envelope == nullptr || (relayed && !relay_pool_)) {
    ++statistics_.dropped_envelopes;
    return std::nullopt;
  }
  const Bytes body = bytes.subspan(wire::Envelope::kBytes);
  std::optional<Unwrapped> unwrapped;
  switch (envelope->purpose) {
    case Purpose::deliver:
    case Purpose::relayed:
      if (!wire::Envelope::is_padded(envelope->step)) {
        if (!body.empty()) unwrapped = {envelope->source, body};
      } else if (body.size() < wire::Envelope::kMostBodyBytes) {
        ++statistics_.dropped_envelopes;
        break;
      }
      if (envelope->step == Step::pong) {
        for (FeatureValidation* feature : {&ecn_, &offload_}) feature->on_pong(envelope->source, envelope->echo);
      }
      validation_.take(*envelope, path_back(*envelope, adapter), arrived, now);
      break;
    case Purpose::forward:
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
  const std::optional<Client::Nonces> nonces = client_.session_with(peer);
  if (!nonces) return;
  const ConstBytes list = peers_.adapter_pairs().list();
  std::array<std::byte, wire::Envelope::kMostBodyBytes> body{};
  store(body.data(), nonces->ours);
  std::ranges::copy(list, &body[sizeof nonces->ours]);
  const ConstBytes message = std::span(body).first(sizeof nonces->ours + list.size());
  const wire::Envelope::Sealed sealed =
      key_.seal({.purpose = Purpose::adapter_list, .step = step, .source = options_.own()}, peer, message);
  const Path path = peers_.direct_path_to(peer, now);
  client_.send({path.next_hop, path.adapter, path.flow, sealed}, message);
}

void Paths::take_adapter_list(const wire::Envelope& envelope, ConstBytes body, Time now) {
  const Address& peer = envelope.source;
  const std::optional<Client::Nonces> nonces = client_.session_with(peer);
  if (!nonces || body.size() < sizeof nonces->theirs || load<std::uint64_t>(body.data()) != nonces->theirs) return;
  const bool asks = envelope.step == Step::challenge;
  peers_.adapter_exchange(peer).take_list(body.subspan(sizeof nonces->theirs), !asks);
  if (asks) send_adapter_list(peer, Step::response, now);
}

void Paths::note_activity(Time now) {
  noted_activity_at_ = now;
  expire_at_ = std::min(expire_at_, now + kExpiryPeriod);
}

void Paths::run_timers(Time now) {
  relay_.run(now);
  if (now >= search_.next_deadline()) search_.run(now);
  if (now < expire_at_) return;
  peers_.expire(now);
  // An idle endpoint sleeps. What it still holds expires once it sends again.
  const bool idle = now - active_at() >= kExpiryPeriod;
  expire_at_ = idle ? kNever : now + kExpiryPeriod;
  if (idle && relay_pool_) relay_pool_->forget();
}

PathReport Paths::report(const Address& peer) const {
  const Route* route = peers_.route(peer);
  PathReport report{peers_.path_to(peer), peers_.is_sought(peer)};
  if (route != nullptr && route->stripe) {
    report.adapter_pairs = route->stripe->paths();
    report.adapter_pairs_up = route->stripe->paths_up();
  }
  return report;
}

}  // namespace sennit::paths
