#pragma once

#include "reliable/short_path.hpp"

namespace sennit::reliable {

/// Works through the ready list. Small things for many peers share one call to the provider. Bulk goes one burst to a
/// call, so that arrivals are looked at in between and each burst bears the time at which it really left.
class TxScheduler {
 public:
  TxScheduler(SharedState& shared, ActiveSessions& active_sessions)
      : shared_(shared), active_sessions_(active_sessions) {}

  /// Returns whether more could be sent at once.
  bool run(Time now, Moment moment, bool arrivals_flowing);
  /// When `run` is next needed.
  Time next_deadline() const;
  /// The provider refuses packets for now.
  bool jammed() const { return jammed_; }

 private:
  bool idle() const;
  [[gnu::noinline]] bool serve(Time now, Moment moment, Coalescing::Plan plan);
  [[gnu::noinline]] void issue_grants(Time now);
  Coalescing::Plan make_plan(Time now, Moment moment, bool arrivals_flowing);
  void serve_ready_list(Time now);
  void serve_quick(ActiveSession& active, Time now);
  /// Whether all that the session has is acknowledgements, grants and delivery ACKs, and they are better sent later.
  bool acks_can_wait(ActiveSession& active, const Backlog& backlog, Time now) const;
  [[gnu::noinline]] void give_turn(ActiveSession& active, std::size_t most_packets, Time now);
  bool has_room() const;

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  TransportClient& client_ = shared_.client.record_handler();
  ShortPath short_path_{shared_, active_sessions_};
  Time moved_at_{};            ///< When the provider last took a packet, or had none to refuse.
  Time retry_at_ = kNever;     ///< Set while the provider has no room, or holds memory that is wanted back.
  bool holding_acks_ = false;  ///< During this `run`.
  bool jammed_ = false;
};

}  // namespace sennit::reliable
