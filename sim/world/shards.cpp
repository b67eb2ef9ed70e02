#include "world/shards.hpp"

#include <algorithm>
#include <barrier>
#include <thread>

namespace sennit::sim {

Shards::Shards(const Topology& topology, std::uint64_t seed) {
  Random random(seed);
  for (std::uint32_t shard = 0; shard < topology.shards; ++shard) worlds_.emplace_back(topology, random.next());
}

void Shards::set_climate(const Climate& climate) {
  for (World& world : worlds_) world.network.weather().set_climate(climate);
}

Traffic Shards::take_traffic() {
  Traffic total;
  for (World& world : worlds_) total += world.network.take_traffic();
  return total;
}

Time Shards::next_event() const {
  Time next = kNever;
  for (const World& world : worlds_) next = std::min(next, world.scheduler.next_time());
  return next;
}

bool Shards::run_until(Duration limit, const std::function<bool()>& done) {
  const Time end = now() + limit;
  if (worlds_.size() == 1) return worlds_.front().scheduler.run_until(end, std::cref(done));

  Time window_end;
  bool over = false;
  const auto plan_window = [&]() noexcept {
    over = now() == end || done();
    window_end = std::min(next_event(), end - topology().hop()) + topology().hop();
  };
  std::barrier all_imported(std::ssize(worlds_), plan_window);
  std::barrier all_ran(std::ssize(worlds_));
  const auto run_shard = [&](std::uint32_t shard) {
    for (;; all_ran.arrive_and_wait()) {
      for (World& other : worlds_) worlds_[shard].network.import_from(other.network, shard);
      all_imported.arrive_and_wait();
      if (over) return;
      worlds_[shard].scheduler.run_to(window_end);
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint32_t shard = 0; shard < worlds_.size(); ++shard) threads.emplace_back(run_shard, shard);
  threads.clear();
  return done();
}

}  // namespace sennit::sim
