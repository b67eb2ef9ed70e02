#include "sim/world/shards.hpp"

#include <algorithm>
#include <barrier>
#include <thread>

namespace sennit::sim {

Shards::Shards(const Topology& topology, std::uint64_t seed) {
  Random random(seed);
  for (std::uint32_t shard = 0; shard < topology.shards; ++shard) worlds_.emplace_back(topology, random.next());
}

void Shards::set_climate(const Climate& climate) {
  for (World& world : worlds_) world.network.network_faults().set_climate(climate);
}

Traffic Shards::take_traffic() {
  Traffic total;
  for (World& world : worlds_) total += world.network.take_traffic();
  return total;
}

void Shards::side_by_side(const std::function<void(std::uint32_t)>& work) {
  if (worlds_.size() == 1) return work(0);
  std::vector<std::jthread> threads;
  for (std::uint32_t shard = 0; shard < worlds_.size(); ++shard) threads.emplace_back(std::cref(work), shard);
}

Time Shards::seal_exports() {
  Time next = kNever;
  for (World& world : worlds_) next = std::min({next, world.scheduler.next_time(), world.network.seal_exports()});
  return next;
}

bool Shards::run_until(Duration limit, const std::function<bool()>& done) {
  const Time end = now() + limit;
  if (worlds_.size() == 1) return worlds_.front().scheduler.run_until(end, std::cref(done));

  Time window_end;
  bool over = false;
  const auto plan_window = [&]() noexcept {
    over = now() == end || done();
    window_end = std::min(seal_exports(), end - topology().hop()) + topology().hop();
  };
  std::barrier all_ran(std::ssize(worlds_), plan_window);
  side_by_side([&](std::uint32_t shard) {
    while (true) {
      all_ran.arrive_and_wait();
      for (World& other : worlds_) worlds_[shard].network.import_from(other.network, shard);
      if (over) return;
      worlds_[shard].scheduler.run_to(window_end);
    }
  });
  return done();
}

}  // namespace sennit::sim
