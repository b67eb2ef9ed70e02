#include "paths/path_validation.hpp"

#include "wire/cursor.hpp"

namespace sennit::paths {
namespace {

using Step = wire::Envelope::Step;

/// Ranks a path to the peer: direct is better than relayed, and the first adapters are better than others.
int merit(const Address& peer, const Path& path) {
  if (path.relayed) return 0;
  return path.same_ends({.next_hop = peer}) ? 2 : 1;
}

}  // namespace

void PathValidation::take(const wire::Envelope& envelope, const Path& path, Time arrived, Time now) {
  const Address& peer = envelope.source;
  const Time sent = wire::time_of(envelope.echo);
  const bool recent = sent <= now && now - sent < longest_round_trip_;
  switch (envelope.step) {
    case Step::none:
      break;
    case Step::search:
    case Step::challenge:
      // An answer would take the place of the one that the peer is waiting for, and set off a race of more trials.
      if (client_.keeps_waiting(peer, now)) break;
      if (Search* search = peers_.search(peer); search != nullptr && path.relayed) {
        search->relay_that_arrives = path.next_hop;
      } else if (search != nullptr) {
        search->flow_that_arrives = envelope.flow;
      }
      return sender_.send_step(peer, path, now, Step::response, envelope.timestamp);
    case Step::response:
      if (recent) take_response(envelope, path, sent, now);
      break;
    case Step::confirm:
      if (recent) move(peer, path, sent, now);
      break;
    case Step::ping:
    case Step::burst_ping:
      return sender_.send_step(peer, path, now, Step::pong, envelope.timestamp);
    case Step::pong:
      if (recent) search_.ponged(peer, now);
      if (Route* route = peers_.route(peer); recent && route != nullptr && route->stripe) {
        route->stripe->take_pong(path, sent, arrived);
      }
      break;
  }
}

void PathValidation::take_response(const wire::Envelope& envelope, const Path& path, Time sent, Time now) {
  const Address& peer = envelope.source;
  const Path present = peers_.path_to(peer);
  const bool is_better = merit(peer, path) > merit(peer, present);
  if (!search_.responded(peer, path, sent, now) && !is_better) return;
  if (Route* route = move(peer, path, sent, now)) {
    route->to_confirm = envelope.timestamp;
    if (path != present) sender_.send_step(peer, path, now, Step::confirm, envelope.timestamp);
  }
}

Route* PathValidation::move(const Address& peer, const Path& path, Time sent, Time now) {
  Route* route = peers_.route_or_new(peer, now);
  if (route == nullptr || !not_before(sent, route->changed_at)) return nullptr;
  route->changed_at = now + wire::kTick;  // So that a copy of this envelope is too old.
  route->used_at = now;
  route->to_confirm.reset();
  // The search goes on until reliability has had an answer too.
  if (Search* search = peers_.search(peer)) {
    search->candidate = {.path = path, .tries_left = 0};
    search->wins = 0;
    search->won_at = route->changed_at;
    search->moved = true;
    client_.probe(peer);
  }
  if (path == route->path) return route;

  if (merit(peer, path) == 1 && !route->path.relayed && !path.same_ends(route->path)) ++statistics_.adapters_failed;
  route->path = path;
  route->stripe.reset();
  route->rechecks = 0;
  ++statistics_.paths_changed;
  if (path.relayed) ++statistics_.detours_taken;
  client_.rerouted(peer, path, now);
  return route;
}

}  // namespace sennit::paths
