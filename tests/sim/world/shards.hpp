// One cluster as several worlds, each with its own thread. Nothing that a host does is felt elsewhere sooner than one
// hop later, so the worlds run that long on their own, and then exchange packets. The same seed and the same number of
// shards give the same run.
#pragma once

#include <deque>
#include <functional>

#include "sim/world/world.hpp"

namespace sennit::sim {

class Shards {
 public:
  Shards(const Topology& topology, std::uint64_t seed);

  const Topology& topology() const { return worlds_.front().topology(); }
  World& world_of(Node node) { return worlds_[topology().shard_of(node)]; }
  Time now() const { return worlds_.front().now(); }
  void set_climate(const Climate& climate);
  /// Since the last call.
  Traffic take_traffic();

  /// Calls `work(shard)` for every shard, each on a thread of its own.
  void side_by_side(const std::function<void(std::uint32_t)>& work);

  /// Runs until `done()` holds, which it returns, or for at most `limit`. It asks while all worlds stand still.
  bool run_until(Duration limit, const std::function<bool()>& done);
  void run_for(Duration span) {
    run_until(span, [] { return false; });
  }

 private:
  /// Returns the time of the next event anywhere.
  Time seal_exports();

  std::deque<World> worlds_;
};

}  // namespace sennit::sim
