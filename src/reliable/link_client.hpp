#pragma once

#include <list>
#include <variant>

#include "link/machine_link.hpp"
#include "paths/paths.hpp"
#include "reliable/loss/probe_pacer.hpp"
#include "reliable/options.hpp"
#include "reliable/send/packet_builder.hpp"

namespace sennit::reliable {

/// Serves the machine link: signs, sends and verifies its heartbeats, and tells it when this endpoint is behind.
class LinkClient final : public link::MachineLink::Client {
 public:
  LinkClient(const Options& options, const DatagramProvider& provider, PacketBuilder& packet_builder,
             paths::Paths& paths, const ProbePacer& pacer, const NetworkEstimates& network, Statistics& statistics)
      : options_(options),
        provider_(provider),
        packet_builder_(packet_builder),
        paths_(paths),
        pacer_(pacer),
        network_(network),
        statistics_(statistics) {}

  link::MachineLink::Options link_options() const;
  /// Decodes a heartbeat that has arrived, or counts it as dropped.
  [[gnu::noinline]] std::optional<wire::Heartbeat> verify(ConstBytes packet);
  /// Hands a packet of `sennit top` on, and sends the replies as it does heartbeats.
  [[gnu::noinline]] void take_survey(ConstBytes packet, Duration lag, Time now);

  /// Call when a packet has lain unread for long, or more peers are owed an answer than one pass serves.
  void note_behind() { behind_ = true; }
  void note_read_until(Time then) { read_until_ = then; }

  /// Whether any heartbeat waits for room in the provider.
  bool has_unsent() const { return !unsent_.empty(); }
  [[gnu::noinline]] void send_unsent(Time now);

  void send(const wire::Heartbeat& heartbeat, const Address& to, bool is_overdue, Time now) override;
  bool has_been_behind() override;
  Time read_until() const override { return read_until_; }
  Duration min_round_trip() const override { return network_.min_rtt(); }
  std::size_t job_size() const override { return pacer_.job_size(); }

 private:
  struct Unsent {
    std::variant<wire::Heartbeat, std::vector<std::byte>> packet;  ///< A heartbeat is padded to suit its path.
    Address to;
    bool is_overdue;
  };

  void count_dropped(ConstBytes packet);

  const Options& options_;
  const DatagramProvider& provider_;
  PacketBuilder& packet_builder_;
  paths::Paths& paths_;
  const ProbePacer& pacer_;
  const NetworkEstimates& network_;
  Statistics& statistics_;

  std::list<Unsent> unsent_;
  Time read_until_{};
  bool behind_ = false;
  std::uint64_t drops_ = 0;         ///< The provider's, at the last `has_been_behind`.
  std::uint64_t packets_read_ = 0;  ///< Likewise.
};

}  // namespace sennit::reliable
