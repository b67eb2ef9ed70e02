#pragma once

#include <utility>
#include <vector>

#include "paths/client.hpp"
#include "paths/paths.hpp"
#include "reliable/congestion/read_lag.hpp"
#include "reliable/loss/probe_pacer.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/send/ready_list.hpp"
#include "reliable/tracer.hpp"
#include "sennit/peer_path.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

/// Serves the paths layer below: sends its packets, and acts on a change of path.
class PathClient final : public paths::Client {
 public:
  using OnReroute = std::function<void(PeerIndex, const PeerPath&)>;

  PathClient(const Sessions& sessions, Liveness& liveness, ProbePacer& pacer, const NetworkEstimates& network,
             const ReadLag& read_lag, PacketBuilder& packet_builder, ReadyList& ready_list, Tracer tracer,
             const OnReroute& on_reroute)
      : sessions_(sessions),
        liveness_(liveness),
        pacer_(pacer),
        network_(network),
        read_lag_(read_lag),
        packet_builder_(packet_builder),
        ready_list_(ready_list),
        tracer_(tracer),
        on_reroute_(on_reroute) {}

  void send(const paths::Departure& departure, ConstBytes body) override;
  Duration time_against(const Address& peer, Time now) override;
  void send_burst(const Address& peer, const paths::Departure& departure, std::size_t bytes) override;
  void probe(const Address& peer) override;
  bool keeps_waiting(const Address& peer, Time now) override;
  bool spares(const Address& peer, Time now) override;
  bool overloaded(Time now) const override { return pacer_.overloaded(now); }
  Duration excess_round_trip() const override {
    const Duration typical = network_.typical_rtt().if_measured();
    return typical - std::min(typical, network_.min_rtt());
  }
  Duration queueing_delay(const Address& peer, Time now) const override { return pacer_.queues().wait(peer.ip, now); }
  std::optional<Nonces> session_with(const Address& peer) const override;
  void rerouted(const Address& peer, const paths::Path& path, Time now) override;

  /// Returns, and forgets, the peers that the paths layer has asked to have probed since the last call.
  std::vector<PeerIndex> take_probes() { return std::exchange(to_probe_, {}); }
  bool wants_probes() const { return !to_probe_.empty(); }

 private:
  const Sessions& sessions_;
  Liveness& liveness_;
  ProbePacer& pacer_;
  const NetworkEstimates& network_;
  const ReadLag& read_lag_;
  PacketBuilder& packet_builder_;
  ReadyList& ready_list_;
  Tracer tracer_;
  const OnReroute& on_reroute_;
  std::vector<PeerIndex> to_probe_;
};

PeerPath describe_path(const Address& peer, const paths::Path& path);

}  // namespace sennit::reliable
