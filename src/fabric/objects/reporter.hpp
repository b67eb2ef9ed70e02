#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/log.hpp"
#include "fabric/objects/address_vector_state.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/queue_state.hpp"
#include "messaging/sink.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::fabric {

/// Takes what a messenger reports to the endpoint's queues, counters and events, naming peers as the application does.
class Reporter final : public messaging::Sink {
 public:
  /// Throws `Error` if something belongs to another domain than `peers`.
  Reporter(AddressVectorState& peers, const Bindings& bindings, Log log);

  void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) override;
  Completion* enqueue_success(PeerIndex peer, Operation operation) override;
  void accessed(messaging::RemoteAccess access, Counter* region_counter) override;
  void peer_changed(PeerEvent& event, PeerIndex peer) override;
  bool completions_piled_up() const override;
  void needs_caller() override;

  /// Sets the error with which operations complete from now on, in place of `canceled`.
  void blame(Status cause) { cancel_cause_ = cause; }
  /// Makes the descriptor of events readable for good, so that whoever sleeps on it learns that no more will come.
  void end_events() {
    events_ended_ = true;
    event_ready_.raise();
  }
  /// For a process that is exiting: reports no more failures, and touches no more counters, which may have gone.
  void fall_silent() { silent_ = true; }
  /// For a process that is exiting: until `resume`, puts off the completions that would touch a counter.
  void suspend() { suspended_ = true; }
  void resume();

  /// Call when a peer number changes its meaning. Receives of messages that came before `next` then give the address
  /// too.
  void renumbered(Claim next) { renumbered_before_ = next; }

  /// Sets the counters of peers' reads and writes. Throws `Error` if one belongs to another domain.
  void count_remote_accesses(const Counter* reads, const Counter* writes);
  void count_late_failures(const Counter* counter);

  const Log& log() const { return log_; }
  bool has_event() const { return !events_.empty(); }
  std::optional<PeerEvent> take_event();
  WaitQueue& event_waiters() { return event_ready_.waiters(); }
  int event_descriptor() { return event_ready_.descriptor(); }

 private:
  struct PutOff {
    Completion completion;
    PeerIndex peer;
    Counter* counter;
    bool enqueue;
  };

  [[gnu::cold]] bool put_off(const PutOff& report);
  [[gnu::cold]] void note_failure(Completion& completion, PeerIndex peer) const noexcept;
  [[gnu::noinline]] void report(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue);
  bool predates_renumbering(const Completion& completion) const {
    return completion.claim < renumbered_before_ && completion.operation == Operation::receive;
  }
  /// Whether it tells the program of a failure among its own ranks, and not of another team's or an outsider's.
  bool concerns_team(const Completion& completion, PeerIndex peer) const;
  QueueState* queue_for(const Completion& completion) const;
  void name_peer(Completion& completion, PeerIndex peer) const;
  void finish_request(Completion& completion, PeerIndex peer);

  AddressVectorState& peers_;
  const Log log_;
  const std::shared_ptr<QueueState> send_queue_, receive_queue_;
  std::shared_ptr<CounterState> remote_reads_, remote_writes_, late_failures_;
  std::deque<std::pair<PeerEvent, PeerIndex>> events_;
  ReadyFlag event_ready_;
  Claim renumbered_before_{};
  Status cancel_cause_ = Errc::canceled;
  bool events_ended_ = false;
  bool silent_ = false;
  bool suspended_ = false;
  std::vector<PutOff> put_off_;
};

}  // namespace sennit::fabric
