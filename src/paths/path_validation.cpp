#include "paths/path_validation.hpp"

#include <utility>

#include "paths/path_search.hpp"
#include "wire/cursor.hpp"

namespace sennit::paths {
namespace {

using Step = wire::Envelope::Step;

// The probe that carried a challenge may have drawn no answer. Its path is not used for one that is unrelated.
constexpr Duration kReplyOwedFor = std::chrono::seconds(2);

constexpr Duration kOneBatch = std::chrono::milliseconds(2);

// How many repeated probes the present path gets to clear itself.
constexpr int kProbesAgainstOtherPath = 1, kProbesAgainstDetour = 2;

/// Direct is better than relayed, and the first adapters are better than others.
int merit(const Address& peer, const Path& path) {
  if (path.relayed) return 0;
  return path.same_ends({.next_hop = peer}) ? 2 : 1;
}

/// Timestamps are rounded down to a tick.
bool not_before(Time sent, Time limit) { return sent + wire::kTick > limit; }

}  // namespace

void PathValidation::take(const wire::Envelope& envelope, const Path& path, bool alone, Time arrived, Time now) {
  const Address& peer = envelope.source;
  const Time sent = wire::time_of(wire::widen_own_timestamp(envelope.echo, wire::timestamp_of(now)));
  const bool recent = sent <= now && now - sent < shared_.options.longest_round_trip;
  if (!alone && (envelope.step == Step::challenge || envelope.step == Step::response)) {
    if (Route* route = shared_.peers.route(peer)) route->trial_arrived_at = now;
  }
  switch (envelope.step) {
    case Step::none:
      break;
    case Step::challenge:
      if (alone) return shared_.send_step(peer, path, now, Step::response, envelope.timestamp);
      return take_challenge(envelope, path, now);
    case Step::response:
      if (recent) take_response(envelope, path, alone, sent, now);
      break;
    case Step::confirm:
      if (recent) take_confirm(peer, path, sent, now);
      break;
    case Step::ping:
      return shared_.send_step(peer, path, now, Step::pong, envelope.timestamp);
    case Step::pong:
      if (Route* route = shared_.peers.route(peer); recent && route != nullptr && route->stripe) {
        route->stripe->take_pong(path, sent, arrived);
      }
      break;
  }
}

void PathValidation::take_challenge(const wire::Envelope& envelope, const Path& path, Time now) {
  if (shared_.client.owes_answer(envelope.source)) return;
  Route* route = shared_.peers.route_or_new(envelope.source, now);
  if (route == nullptr) return;
  route->trial_arrived_at = now;
  if (!path.relayed) route->flow_that_arrives = envelope.flow;
  Route::Reply& reply = route->reply;
  const Duration since_last = now - reply.since;
  // Of the challenges that have waited for us together, the first is for the path that its sender likes best.
  if (reply.step == Step::response && since_last < kOneBatch) return;
  const auto lead =
      static_cast<std::int64_t>(wire::widen<wire::kTimestampBytes>(envelope.timestamp, reply.echo) - reply.echo);
  const bool replayed = lead <= 0 && since_last < shared_.options.longest_round_trip;
  if (!replayed) reply = {path, Step::response, envelope.timestamp, now};
}

std::optional<Departure> PathValidation::take_reply(const Address& peer, Route& route, Time now) {
  const Step step = std::exchange(route.reply.step, Step::none);
  if (step == Step::none || now - route.reply.since >= kReplyOwedFor) return std::nullopt;
  return shared_.wrap(peer, route.reply.path, now, step, route.reply.echo);
}

void PathValidation::take_response(const wire::Envelope& envelope, const Path& path, bool alone, Time sent, Time now) {
  const Address& peer = envelope.source;
  Route* route = shared_.peers.route(peer);
  if (route == nullptr || !not_before(sent, route->changed_at)) return;
  const bool ends_search = route->searching() && not_before(sent, route->searching_since);
  if (merit(peer, path) <= merit(peer, route->path)) {
    if (!ends_search) return;
    const bool known_broken = path.relayed && shared_.opening_window.holds(machine_of(peer), now);
    const bool second_time = route->candidate && route->candidate->tried_again;
    if (!known_broken && !second_time && path != route->path) {
      route->candidate = {path, now - sent, path.relayed ? kProbesAgainstDetour : kProbesAgainstOtherPath};
      route->last_to_answer = path;
      route->searching_since = kNever;
      return;
    }
  }
  move(peer, *route, path, now);
  PathSearch::schedule_rechecks(*route, now - sent, now);
  if (path.relayed && !shared_.reachability.hears(machine_of(peer), now)) {
    shared_.opening_window.admit(machine_of(peer), now);
  }
  if (alone) return shared_.send_step(peer, path, now, Step::confirm, envelope.timestamp);
  route->reply = {path, Step::confirm, envelope.timestamp, now};
}

void PathValidation::take_confirm(const Address& peer, const Path& path, Time sent, Time now) {
  Route* route = shared_.peers.route_or_new(peer, now);
  if (route == nullptr || !not_before(sent, route->changed_at)) return;
  move(peer, *route, path, now);
  PathSearch::schedule_rechecks(*route, now - sent, now);
}

void PathValidation::move(const Address& peer, Route& route, const Path& path, Time now) {
  route.searching_since = kNever;
  route.candidate.reset();
  route.last_to_answer.reset();
  route.trials = route.direct_trials = route.others_tried = 0;
  if (route.reply.step != Step::response) route.reply = {.echo = route.reply.echo, .since = route.reply.since};
  route.changed_at = now + wire::kTick;  // So that a copy of this envelope is too old.
  route.used_at = now;
  if (path == route.path) return;

  route.path = path;
  route.stripe.reset();
  ++shared_.statistics.paths_changed;
  if (path.relayed) ++shared_.statistics.detours_taken;
  shared_.client.rerouted(peer, path, now);
}

}  // namespace sennit::paths
