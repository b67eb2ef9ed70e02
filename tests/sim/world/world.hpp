#pragma once

#include <cstdint>
#include <cstdio>
#include <map>

#include "base/assert.hpp"
#include "sim/world/host_memory.hpp"
#include "sim/world/network.hpp"
#include "sim/world/scheduler.hpp"
#include "sim/world/trace.hpp"
#include "sim/world/witnesses.hpp"

namespace sennit::sim {

/// Everything outside the processes. It must outlive them.
struct World {
  World(const Topology& topology, std::uint64_t seed, Time start = Time(std::chrono::hours(1)),
        std::FILE* trace_text = nullptr)
      : random(seed),
        scheduler(start),
        trace(scheduler, trace_text),
        network(scheduler, trace, topology, random.next()) {
    assertions_enabled = true;
  }

  Time now() const { return scheduler.now(); }
  const Topology& topology() const { return network.topology(); }

  Random random;
  Scheduler scheduler;
  Trace trace;
  Network network;
  Witnesses witnesses{scheduler, network};
  std::map<std::uint32_t, HostMemory> host_memories;
};

}  // namespace sennit::sim
