#pragma once

#include "reliable/bundles/fan_in.hpp"
#include "reliable/send/transmitter.hpp"
#include "reliable/short_path.hpp"

namespace sennit::reliable {

/// Works through the ready list. Small things for many peers share one call to the provider. Bulk goes one burst to a
/// call, so that arrivals are looked at in between and each burst bears the time at which it really left.
class TxScheduler {
 public:
  TxScheduler(TransportClient& client, ReadyList& ready_list, ActiveSessions& active_sessions, Transmitter& transmitter,
              ShortPath& short_path, Bundler& bundler, FanIn& fan_in, GrantScheduler& grants,
              PacketBuilder& packet_builder, LaneOutput& lanes, const NetworkEstimates& network, Statistics& statistics,
              Tracer tracer)
      : client_(client),
        ready_list_(ready_list),
        active_sessions_(active_sessions),
        transmitter_(transmitter),
        short_path_(short_path),
        bundler_(bundler),
        fan_in_(fan_in),
        grants_(grants),
        packet_builder_(packet_builder),
        lanes_(lanes),
        network_(network),
        statistics_(statistics),
        tracer_(tracer) {}

  /// Call when the application enters the library to poll or to wait.
  void caller_polls(Time now) { coalescing_.polling(now); }
  /// Call when control returns to the application.
  void caller_left(Time now) { coalescing_.caller_left(now); }

  /// Gives turns to some of the sessions that are ready. Returns whether more could be sent at once.
  bool run(Time now, Moment moment, bool arrivals_flowing);
  /// When `run` must next be called if nothing arrives. In the past if something is ready to be sent.
  Time next_deadline() const;
  /// Whether the provider refused packets in the last `run`, so that no new ones are built.
  bool jammed() const { return jammed_; }

 private:
  bool idle() const;
  [[gnu::noinline]] bool serve(Time now, Moment moment, Coalescing::Plan plan);
  [[gnu::noinline]] void issue_grants(Time now);
  Coalescing::Plan make_plan(Time now, Moment moment, bool arrivals_flowing);
  /// Whether a caller that waits is in an exchange whose ACKs should wait for each other.
  bool expects_messages(Time now) const;
  void serve_ready_list(Time now);
  /// Whether the sessions that are queued for bulk have at least so many bytes together.
  bool has_bulk(std::uint64_t bytes) const;
  void serve_quick(ActiveSession& active, Time now);
  void give_quick_turn(ActiveSession& active, const Backlog& backlog, std::size_t most_packets, Time now);
  /// Whether all that the session has is acknowledgements, grants and delivery ACKs, and they are better sent later.
  bool acks_can_wait(ActiveSession& active, const Backlog& backlog, Time now) const;
  [[gnu::noinline]] void give_turn(ActiveSession& active, std::size_t most_packets, Time now,
                                   bool may_hand_over = false);
  bool has_room() const;
  /// Offers all that has been built to the provider. Returns whether it took it, and there is room for more.
  bool flush();

  TransportClient& client_;
  ReadyList& ready_list_;
  ActiveSessions& active_sessions_;
  Transmitter& transmitter_;
  ShortPath& short_path_;
  Bundler& bundler_;
  FanIn& fan_in_;
  GrantScheduler& grants_;
  PacketBuilder& packet_builder_;
  LaneOutput& lanes_;
  const NetworkEstimates& network_;
  Statistics& statistics_;
  Tracer tracer_;
  TransportClient& record_handler_ = client_.record_handler();

  Coalescing coalescing_;
  /// When the provider last took a packet, or was not refusing any. The longer ago, the more seldom it is tried again.
  Time moved_at_{};
  /// When to try the provider again, while it has no room. Else `kNever`.
  Time retry_at_ = kNever;
  bool holding_acks_ = false;  ///< Whether the present `run` may hold ACKs back, to piggyback them on later data.
  bool jammed_ = false;
};

}  // namespace sennit::reliable
