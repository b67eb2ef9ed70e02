#include "sim/scenarios/gather.hpp"

#include <deque>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

constexpr Duration kGatherLimit = std::chrono::hours(1);
constexpr RegionKey kCounter{1};
constexpr Node kReceivesAtOnce = 32, kFanOut = 8;
constexpr Tag kRelease = 0;

Tag data_tag(Node sender) { return sender + 1; }

/// One rank's program. It goes from stage to stage whenever nothing is pending.
class Rank {
 public:
  Rank(Member& member, Node rank, const GatherOptions& options, Bytes buffer)
      : member_(member), rank_(rank), options_(options), buffer_(buffer) {
    member.start(member.now(), [this] { return work(); });
  }

  std::uint64_t tickets_summed() const { return tickets_summed_; }

 private:
  enum class Stage : std::uint8_t { ticket, data, released, release };

  Node root() const { return step_ * (options_.ranks / options_.steps); }
  /// The rank at this place in the tree, whose top is the root.
  Node rank_at(Node place) const { return (root() + place) % options_.ranks; }

  bool work() {
    while (step_ < options_.steps && post()) stage_ = Stage((static_cast<int>(stage_) + 1) % 4);
    return step_ == options_.steps && member_.pending() == 0;
  }

  /// Returns whether all of the stage has been posted.
  bool post() {
    if (member_.pending() != 0 && collected_ == 0) return false;
    const Node place = (rank_ + options_.ranks - root()) % options_.ranks;
    const std::uint64_t one = 1;
    switch (stage_) {
      case Stage::ticket:
        return member_.accept(member_.messenger().atomic(member_.process().peer(0), {kCounter, 0},
                                                         {.operand = &one, .result = &ticket_}, {}));
      case Stage::data:
        tickets_summed_ += std::exchange(ticket_, 0);
        return place == 0 ? collect() : member_.send(root(), data_tag(rank_), buffer_);
      case Stage::released:
        return place == 0 || member_.receive(rank_at((place - 1) / kFanOut), kRelease, {});
      case Stage::release:
        break;
    }
    for (Node child = place * kFanOut + 1; child <= (place + 1) * kFanOut && child < options_.ranks; ++child) {
      member_.send(rank_at(child), kRelease, {});
    }
    ++step_;
    return true;
  }

  bool collect() {
    while (collected_ + 1 < options_.ranks) {
      if (member_.pending() == kReceivesAtOnce) return false;
      const Node sender = rank_at(++collected_);
      const PeerIndex from = options_.any_source ? messaging::kAnySource : member_.process().peer(sender);
      member_.accept(member_.messenger().receive(from, data_tag(sender), buffer_, {}));
    }
    collected_ = 0;
    return true;
  }

  Member& member_;
  Node rank_;
  const GatherOptions& options_;
  Bytes buffer_;
  std::uint32_t step_ = 0;
  Stage stage_ = Stage::ticket;
  Node collected_ = 0;  ///< Receives posted so far, while this rank collects.
  std::uint64_t ticket_ = 0, tickets_summed_ = 0;
};

}  // namespace

Figures run_gather(const ScenarioOptions& scenario, const GatherOptions& options) {
  std::vector<std::byte> buffer(options.message_bytes);  // Shared by all, and never anything but zeros.
  std::uint64_t counter = 0;
  Cluster cluster(scenario, options.ranks);
  cluster[0].process().open_region(kCounter, std::as_writable_bytes(std::span(&counter, 1)));
  std::deque<Rank> ranks;
  for (Node rank = 0; rank < options.ranks; ++rank) ranks.emplace_back(cluster[rank], rank, options, buffer);
  const Time start = cluster.now();

  Figures figures;
  figures.expect("finished", cluster.finish_without_failure(kGatherLimit), true);
  figures.expect("failures", cluster.failures(), 0);
  std::uint64_t summed = 0;
  for (const Rank& rank : ranks) summed += rank.tickets_summed();
  const std::uint64_t tickets = std::uint64_t{options.ranks} * options.steps;
  figures.expect("tickets_summed", summed, 0.5 * tickets * (tickets - 1));
  figures.add("time", cluster.now() - start);
  const double payload = 1.0 * (options.ranks - 1) * options.steps * options.message_bytes;
  figures.add("bytes_read_for_each_sent", cluster.total(&Statistics::bytes_received) / std::max(payload, 1.0));
  if (options.steps == 1) {
    figures.add("roots_bytes_for_each_sent", cluster[0].process().statistics().bytes_received / std::max(payload, 1.0));
  }
  figures.add("first_root_bytes", cluster.weigh(0));
  for (const auto& [name, count] : {std::pair("packets", &Statistics::packets_sent),
                                    {"grants", &Statistics::grants},
                                    {"pulled", &Statistics::messages_pulled},
                                    {"retransmissions", &Statistics::retransmissions},
                                    {"cwnd_reductions", &Statistics::cwnd_reductions},
                                    {"held", &Statistics::unexpected_held},
                                    {"match_requests", &Statistics::match_requests_sent},
                                    {"hellos_repeated", &Statistics::hellos_repeated},
                                    {"probes", &Statistics::probes},
                                    {"keepalives", &Statistics::keepalives},
                                    {"grants_repeated", &Statistics::grants_repeated},
                                    {"path_trials", &Statistics::path_trials},
                                    {"packets_relayed", &Statistics::packets_relayed}}) {
    figures.add(name, cluster.total(count));
  }
  return figures;
}

}  // namespace sennit::sim
