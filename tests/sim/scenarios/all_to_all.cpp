#include "sim/scenarios/all_to_all.hpp"

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {

Figures run_all_to_all(const ScenarioOptions& scenario, const AllToAllOptions& options) {
  // As MPI libraries do it: to the next rank and the one after, with a bounded number of sends outstanding.
  constexpr Node kAtOnce = 32;
  struct Progress {
    Node sends = 0, receives = 0, sent = 0, received = 0;
    std::vector<std::byte> sink;
  };
  Cluster cluster(scenario, options.ranks);
  const Node others = options.ranks - 1;
  const std::vector<std::byte> source(options.message_bytes);
  std::vector<Progress> progress(options.ranks, {.sink = source});
  const Time start = cluster.now();
  for (Node node = 0; node < options.ranks; ++node) {
    Member& member = cluster[node];
    Progress& own = progress[node];
    member.on_completion = [&own](const Completion& completion, Node) {
      ++(completion.operation == Operation::send ? own.sent : own.received);
    };
    member.start(start, [&, node] {
      while (own.receives < std::min(others, own.received + 2 * kAtOnce) && member.receive_any(own.sink)) {
        ++own.receives;
      }
      while (own.sends < std::min(others, own.sent + kAtOnce) &&
             member.send((node + own.sends + 1) % options.ranks, 0, source)) {
        ++own.sends;
      }
      return own.sent == others && own.received == others;
    });
  }
  Figures figures;
  figures.add("processes", options.ranks);
  figures.expect("finished", cluster.finish(std::chrono::minutes(10)), true);
  figures.add("messages", cluster.total(&Statistics::messages_received));
  figures.expect("failures", cluster.failures(), 0);
  figures.add("time", cluster.now() - start);
  figures.add("packets", cluster.total(&Statistics::packets_sent));
  figures.add("bytes_of_one_process", cluster.weigh(0));
  return figures;
}

}  // namespace sennit::sim
