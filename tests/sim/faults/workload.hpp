// What the programs of a fault run do: every kind of operation, drawn at random by the plan's mix.
#pragma once

#include <memory>
#include <vector>

#include "sim/faults/actor.hpp"

namespace sennit::sim {

/// By node; null where nobody runs.
using Actors = std::vector<std::unique_ptr<Actor>>;

class Workload {
 public:
  Workload(World& world, Ledger& ledger, Actors& actors)
      : world_(world), random_(world.random), ledger_(ledger), mix_(ledger.plan.mix), actors_(actors) {}

  /// From one of the actor's tasks: posts several operations, and has other actors answer some of them.
  void post_burst(Actor& actor);
  /// Posts a receive or peek that could match the message, or returns null if the library says to try again.
  Op* seek(Actor& actor, const Op& message, Operation kind);

 private:
  void send(Actor& actor, Node to);
  /// A receive or peek with no message in mind.
  void fish(Actor& actor);
  void post_seeker(Actor& actor, Op& op, std::size_t size);
  void access(Actor& actor, Node to);
  RemoteAddress open_region(Access& access, Actor* target);
  void disturb_region(Access& access, Actor& target, RegionKey key);
  bool post_on_region(Actor& actor, Operation kind, Access& access, RemoteAddress region);

  Node draw_peer(const Actor& actor);
  std::size_t draw_size();
  Buffer draw_buffer(std::size_t size) { return Buffer(size, random_.chance(0.2) ? random_.below(size) : 0); }
  Time shortly() { return world_.now() + any_magnitude(random_, world_.topology().round_trip * 40); }

  World& world_;
  Random& random_;
  Ledger& ledger_;
  const Mix& mix_;
  Actors& actors_;
  std::size_t bytes_left_ = 2 << 20;  ///< When these are spent, all sizes are small: many cheap runs find more.
};

}  // namespace sennit::sim
