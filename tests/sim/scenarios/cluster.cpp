#include "sim/scenarios/cluster.hpp"

#include <malloc.h>
#include <sys/wait.h>
#include <unistd.h>

#include <stdexcept>

#include "sim/world/shared_with_children.hpp"

namespace sennit::sim {
namespace {

Topology with_room_for(Topology topology, Node nodes) {
  topology.hosts = (nodes + topology.nodes_per_host - 1) / topology.nodes_per_host;
  topology.shards = std::min(topology.shards, topology.hosts);
  return topology;
}

ProcessOptions process_options(const ScenarioOptions& scenario) {
  ProcessOptions options;
  Settings& settings = options.library.settings = scenario.settings;
  options.socket.limits.receive_bytes = scenario.socket_bytes;
  options.socket.stamps = scenario.stamps;
  options.shares_liveness = options.has_inbox = true;
  options.library.phantom_peers = scenario.phantom_peers;
  options.core_wait = scenario.core_wait;
  options.send_time = scenario.send_time;
  if (scenario.naive) {
    settings.send_queue = settings.receive_queue = settings.unexpected_messages = 1 << 24;
    settings.eager_bytes = 1 << 30;
    settings.unexpected_bytes = settings.reorder_bytes = 1ULL << 40;
    options.library.most_waiters = 1 << 24;
  }
  return options;
}

std::size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace

void Member::start(Time when, std::function<bool()> work) {
  if (!work_) ++cluster_.working_;
  work_ = std::move(work);
  work_starts_ = when;
  process_.wake(when);
}

bool Member::accept(Status status) {
  if (status == Errc::try_again) {
    ++refusals_;
    return false;
  }
  status.check();
  ++pending_;
  process_.posted();
  return true;
}

Time Member::run(Time now) {
  if (!work_) return kNever;
  if (now < work_starts_) return work_starts_;
  if (work_()) {
    work_ = nullptr;
    --cluster_.working_;
  }
  return kNever;
}

void Member::completed(Completion& completion, PeerIndex peer, Counter*, bool) {
  --pending_;
  if (!completion.status.ok()) ++cluster_.failures_;
  if (on_completion && peer != messaging::kAnySource) on_completion(completion, process_.node_of(peer));
}

void Member::peer_changed(PeerEvent&, PeerIndex) { ++cluster_.failures_; }

Cluster::Cluster(const ScenarioOptions& options, Node nodes)
    : Shards(with_room_for(options.topology, nodes), options.seed) {
  set_climate({.loss = options.loss});
  ProcessOptions process = process_options(options);
  // The ranks of a real job hold everybody's address. Here they learn one when they need it, to save memory.
  process.library.job_size = nodes;
  const auto incarnation_of = [seed = mix(options.seed)](Node node) { return mix(seed + node) | 1; };
  if (!options.challenge) process.named_incarnation = incarnation_of;
  for (Node node = 0; node < nodes; ++node) {
    Random host(options.seed + topology().host_of(node));
    process.socket.clock = {now(), host.between({}, std::chrono::hours(1000)),
                            (2 * host.fraction() - 1) * Clock::kMostDrift};
    process.library.incarnation = incarnation_of(node);
    members_.push_back(std::make_unique<Member>(*this, world_of(node), node, process));
  }
}

std::uint64_t Cluster::total(std::uint64_t Statistics::* counter, Node first) const {
  std::uint64_t sum = 0;
  for (Node node = first; node < size(); ++node) sum += members_[node]->process().statistics().*counter;
  return sum;
}

std::size_t Cluster::weigh(Node node) {
  const SharedWithChildren<std::size_t> weight;
  const pid_t child = fork();
  if (child < 0) throw_system_error("fork");
  if (child == 0) {
    const std::size_t before = heap_in_use();
    members_[node].reset();
    *weight = before - std::min(before, heap_in_use());
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  if (status != 0) throw std::runtime_error("a process crashed while it was being weighed");
  return *weight;
}

bool Cluster::finish_weighing(Duration limit, Node node, std::size_t& most_bytes) {
  bool finished = false;
  for (Duration step = std::chrono::milliseconds(1); !finished && step < limit; step += step / 2) {
    finished = finish(step);
    most_bytes = std::max(most_bytes, weigh(node));
  }
  return finished;
}

}  // namespace sennit::sim
