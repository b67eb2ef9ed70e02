#include "sim/scenarios/flood.hpp"

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

constexpr Node kReceiver = 0;
constexpr std::uint64_t kFloodReceivesAtOnce = 256;
constexpr Duration kFloodLimit = std::chrono::hours(1);

}  // namespace

Figures run_flood(const ScenarioOptions& scenario, const FloodOptions& options) {
  const Node first_sender = scenario.topology.nodes_per_host;
  const std::uint64_t each = options.messages / options.senders;
  const std::uint64_t all = each * options.senders;
  Cluster cluster(scenario, first_sender + options.senders);
  std::vector<std::byte> source(options.message_bytes), sink(options.message_bytes);

  for (Node node = first_sender; node < cluster.size(); ++node) {
    Member& sender = cluster[node];
    sender.start(cluster.now(),
                 [&, first = options.by_tag ? (node - first_sender) * each : 0, next = Tag{0}]() mutable {
                   while (next < each && sender.send(kReceiver, first + next, source)) ++next;
                   return next == each && sender.pending() == 0;
                 });
  }
  cluster.run_for(options.hold);

  Figures figures;
  figures.add("messages", all);
  figures.add("accepted_while_held", cluster.total(&Statistics::messages_sent));
  figures.add("told_to_try_again", cluster[first_sender].refusals() > 0);
  figures.add("receiver_bytes_while_held", cluster.weigh(kReceiver));
  figures.add("sender_bytes_while_held", cluster.weigh(first_sender));

  // Completions may come in any order. What must be in order is which receive gets which message.
  Member& receiver = cluster[kReceiver];
  std::vector<std::uint32_t> receive_of(all);
  receiver.on_completion = [&](const Completion& completion, Node from) {
    if (completion.status.ok()) receive_of.at((from - first_sender) * each + completion.tag % each) = completion.label;
  };
  const Time released = cluster.now();
  receiver.start(released, [&, posted = 0U]() mutable {
    while (posted < all && receiver.pending() < kFloodReceivesAtOnce) {
      const Tag tag = posted++, ignore = options.by_tag ? 0 : ~Tag{0};
      receiver.accept(
          receiver.messenger().receive(messaging::kAnySource, tag, sink, {.ignore = ignore, .label = posted}));
    }
    return posted == all && receiver.pending() == 0;
  });
  std::size_t most_bytes = 0;
  cluster.finish_weighing(kFloodLimit, kReceiver, most_bytes);

  std::uint64_t in_order = 0;
  for (std::uint64_t i = 0; i < all; ++i) in_order += receive_of[i] > (i % each == 0 ? 0 : receive_of[i - 1]);
  figures.expect("arrived_in_order", in_order, all);
  figures.expect("failures", cluster.failures(), 0);
  figures.add("drain", cluster.now() - released);
  figures.add("drain_gbit", 8.0 * all * options.message_bytes / (cluster.now() - released).count());
  figures.add("match_requests", cluster.total(&Statistics::match_requests_sent));
  figures.add("packets", cluster.total(&Statistics::packets_sent));
  figures.add("most_receiver_bytes", most_bytes);
  figures.add("receiver_bytes_after", cluster.weigh(kReceiver));
  figures.add("sender_bytes_after", cluster.weigh(first_sender));
  return figures;
}

}  // namespace sennit::sim
