#include "sim/scenarios/incast.hpp"

#include <algorithm>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIncastLimit = 120s;
constexpr Duration kBetweenIntroductions = 20us;
// Long enough for everything that an introduction leaves behind to lapse, but for the session.
constexpr Duration kIncastRest = 10s;

class Incast {
 public:
  Incast(const ScenarioOptions& scenario, const IncastOptions& options)
      : options_(options),
        loss_(scenario.loss),
        receiver_hosts_(scenario.topology.host_of(options.receivers - 1) + 1),
        first_sender_(receiver_hosts_ * scenario.topology.nodes_per_host),
        cluster_(with_trunk(scenario), first_sender_ + options.senders),
        source_(options.message_bytes),
        sink_(options.message_bytes) {}

  Figures run() {
    if (!options_.first_contact) {
      exchange(0, kBetweenIntroductions);
      cluster_.run_for(kIncastRest);
    }
    for (std::uint32_t i = 0; i < options_.warm_up; ++i) pass_round_ring();
    cluster_.take_traffic();
    const std::uint64_t packets_before = cluster_.total(&Statistics::packets_sent, first_sender_);
    cluster_.world_of(0).network.take_loads();
    first_receiver_before_ = cluster_[0].process().statistics();
    exchange(options_.message_bytes, {});
    return report(cluster_.total(&Statistics::packets_sent, first_sender_) - packets_before);
  }

 private:
  ScenarioOptions with_trunk(ScenarioOptions scenario) const {
    if (options_.trunk_gbit == 0) return scenario;
    scenario.topology.hosts_behind_trunk = receiver_hosts_;
    scenario.topology.trunk_gbit = options_.trunk_gbit;
    return scenario;
  }

  void pass_round_ring() {
    for (Node sender = 0; sender < options_.senders; ++sender) {
      Member& member = cluster_[first_sender_ + sender];
      const Node next = first_sender_ + (sender + cluster_.topology().nodes_per_host) % options_.senders;
      member.on_completion = nullptr;
      member.start(cluster_.now(), [&member, next, posted = false]() mutable {
        posted = posted || (member.receive_any({}) && member.send(next, 0, {}));
        return member.pending() == 0;
      });
    }
    cluster_.finish(kIncastLimit);
  }

  bool post_receive(Member& receiver, Node sender) {
    const bool named = options_.senders_compute != Duration::zero();
    return named ? receiver.receive(first_sender_ + sender, 0, sink_) : receiver.receive_any(sink_);
  }

  void exchange(std::size_t size, Duration stagger) {
    for (Node receiver = 0; receiver < options_.receivers; ++receiver) {
      Member& member = cluster_[receiver];
      member.start(cluster_.now(), [this, &member, next = receiver]() mutable {
        while (next < options_.senders && post_receive(member, next)) next += options_.receivers;
        return next >= options_.senders && member.pending() == 0;
      });
    }
    const Time start = cluster_.now() + 1ms + options_.senders_compute;
    times_.clear();
    for (Node sender = 0; sender < options_.senders; ++sender) {
      Member& member = cluster_[first_sender_ + sender];
      member.start(start + stagger * sender, [=, this, &member, sent = false]() mutable {
        sent = sent || member.send(sender % options_.receivers, 0, ConstBytes(source_).first(size));
        return member.pending() == 0;
      });
      member.on_completion = [this, start](const Completion& completion, Node) {
        if (completion.status.ok()) times_.push_back(cluster_.now() - start);
      };
    }
    finished_ = cluster_.finish(kIncastLimit);
  }

  /// In UDP payload of full packets, so the library's headers count against it.
  double capacity_bytes_per_second() const {
    const double ports_gbit = cluster_.topology().link_gbit * receiver_hosts_;
    const double gbit = options_.trunk_gbit == 0 ? ports_gbit : std::min(ports_gbit, options_.trunk_gbit);
    const auto packet = static_cast<double>(ProviderLimits{}.packet_bytes);
    return gbit * 1e9 / 8 * packet / (packet + kFramingBytes) * (1 - loss_);
  }

  Figures report(std::uint64_t packets) {
    const Traffic traffic = cluster_.take_traffic();
    const Duration last = finished_ && !times_.empty() ? times_.back() : kIncastLimit;
    const auto transfer_time = [&](std::size_t messages) {
      return Duration(std::llround(1e9 * messages * options_.message_bytes / capacity_bytes_per_second()));
    };
    const Duration ideal = transfer_time(options_.senders) + cluster_.topology().round_trip;
    Figures figures;
    figures.add("senders", options_.senders);
    figures.expect("delivered", times_.size(), options_.senders);
    figures.expect("failures", cluster_.failures(), 0);
    figures.add("last", last);
    figures.add("median", times_.empty() ? kIncastLimit : times_[times_.size() / 2]);
    figures.add("ideal", ideal);
    figures.add("times_ideal", 1.0 * last / ideal);
    figures.add("goodput_percent", 100.0 * transfer_time(times_.size()) / last);
    figures.add("senders_packets", packets);
    const auto per_sender = [&](std::uint64_t Statistics::* count) {
      return 1.0 * (cluster_[0].process().statistics().*count - first_receiver_before_.*count) * options_.receivers /
             options_.senders;
    };
    figures.add("packets_at_receiver_per_sender", per_sender(&Statistics::packets_received));
    figures.add("packets_from_receiver_per_sender", per_sender(&Statistics::packets_sent));
    if (cluster_.topology().shards == 1) {
      figures.add("packets_on_its_link_per_sender",
                  1.0 * cluster_.world_of(0).network.take_loads()[0] * receiver_hosts_ / options_.senders);
    }
    for (const auto& [name, counter] : {std::pair("hellos_repeated", &Statistics::hellos_repeated),
                                        {"turns_parked", &Statistics::turns_parked},
                                        {"carriers_missed", &Statistics::carriers_missed},
                                        {"bundles_sent", &Statistics::bundles_sent},
                                        {"grants", &Statistics::grants},
                                        {"probes", &Statistics::probes},
                                        {"keepalives", &Statistics::keepalives},
                                        {"grants_repeated", &Statistics::grants_repeated},
                                        {"retransmissions", &Statistics::retransmissions}}) {
      figures.add(name, cluster_.total(counter));
    }
    figures.add("dropped_percent", 100.0 * traffic.overflows() / packets);
    return figures;
  }

  IncastOptions options_;
  double loss_;
  std::uint32_t receiver_hosts_;
  Node first_sender_;
  Cluster cluster_;
  std::vector<std::byte> source_, sink_;  ///< Shared by all, or 8 GB would not be enough.
  std::vector<Duration> times_;           ///< Of the sends that succeeded, in order.
  Statistics first_receiver_before_;
  bool finished_ = false;
};

}  // namespace

Figures run_incast(const ScenarioOptions& scenario, const IncastOptions& options) {
  return Incast(scenario, options).run();
}

}  // namespace sennit::sim
