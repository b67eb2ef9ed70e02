#include "sim/scenarios/peers.hpp"

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLimit = 600s;
constexpr Duration kRest = 10s;
constexpr Node kHub = 0;

class Hub {
 public:
  Hub(const ScenarioOptions& scenario, const PeersOptions& options)
      : any_source_(options.any_source),
        cluster_(scenario, options.peers + 1),
        hub_(cluster_[kHub]),
        source_(options.message_bytes),
        sink_(source_) {}

  Figures run() {
    figures_.add("peers", cluster_.size() - 1);
    measure_idle();
    measure_watching();
    measure_active();
    figures_.expect("failures", cluster_.failures(), 0);
    return figures_;
  }

 private:
  /// Peers are contacted slowly, so that the pools stay small and the weight grows by the peers' own records alone.
  void measure_idle() {
    const Node half = cluster_.size() / 2;
    send_to_hub(1, half, 1ms);
    const std::size_t before = cluster_.weigh(kHub);
    send_to_hub(half, cluster_.size(), 1ms);
    figures_.add("bytes_per_idle_peer", (1.0 * cluster_.weigh(kHub) - before) / (cluster_.size() - half));
    const std::uint64_t turns = hub_.process().turns();
    cluster_.run_for(60s);
    figures_.add("turns_in_an_idle_minute", hub_.process().turns() - turns);
  }

  void send_to_hub(Node first, Node end, Duration stagger) {
    hub_.start(cluster_.now(), [this, left = end - first]() mutable {
      while (left > 0 && hub_.pending() < 16 && hub_.receive_any(sink_)) --left;
      return left == 0 && hub_.pending() == 0;
    });
    for (Node node = first; node < end; ++node) {
      Member& peer = cluster_[node];
      peer.start(cluster_.now() + stagger * (node - first), [&peer, sent = false]() mutable {
        sent = sent || peer.send(kHub, 0, {});
        return peer.pending() == 0;
      });
    }
    cluster_.finish(kLimit);
    cluster_.run_for(kRest);
  }

  void measure_watching() {
    hub_.start(cluster_.now(), [this] {
      post_receives();
      return true;
    });
    cluster_.run_for(kRest);
    cluster_.take_traffic();
    cluster_.run_for(kRest);
    const double link_bytes = cluster_.topology().link_gbit / 8 * static_cast<double>(kRest.count());
    figures_.add("receives_posted", hub_.pending());
    figures_.add("liveness_percent_of_link", 100 * cluster_.take_traffic().wire_bytes / link_bytes);
  }

  void post_receives() {
    while (next_receive_ < cluster_.size() &&
           (any_source_ ? hub_.receive_any(sink_) : hub_.receive(next_receive_, 0, sink_))) {
      ++next_receive_;
    }
  }

  /// In the same instant, every peer sends to the hub and the hub to every peer.
  void measure_active() {
    const Time start = cluster_.now();
    hub_.start(start, [this, next = Node{1}]() mutable {
      post_receives();
      while (next < cluster_.size() && hub_.send(next, 0, source_)) ++next;
      return next == cluster_.size() && next_receive_ == next && hub_.pending() == 0;
    });
    for (Node node = 1; node < cluster_.size(); ++node) {
      Member& peer = cluster_[node];
      peer.start(start, [this, &peer, posted = false]() mutable {
        posted = posted || (peer.receive(kHub, 0, sink_) && peer.send(kHub, 0, source_));
        return peer.pending() == 0;
      });
    }
    std::size_t most = 0;
    figures_.expect("finished", cluster_.finish_weighing(kLimit, kHub, most), true);
    figures_.add("all_active", cluster_.now() - start);
    figures_.add("most_bytes_when_all_active", most);
  }

  bool any_source_;
  Cluster cluster_;
  Member& hub_;
  std::vector<std::byte> source_, sink_;
  Node next_receive_ = 1;
  Figures figures_;
};

}  // namespace

Figures run_peers(const ScenarioOptions& scenario, const PeersOptions& options) { return Hub(scenario, options).run(); }

}  // namespace sennit::sim
