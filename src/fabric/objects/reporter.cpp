#include "fabric/objects/reporter.hpp"

#include <tuple>

#include "base/try_allocating.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/request_state.hpp"
#include "sennit/counter.hpp"

namespace sennit::fabric {
namespace {

// An application need not read events, so the oldest make way. This holds one for each peer of the largest job.
constexpr std::size_t kMostEvents = 1 << 17;

template <class Handle>
auto bound(const Handle* handle, const InDomain& owner) -> std::remove_cvref_t<decltype(Access::state(*handle))> {
  if (handle == nullptr) return nullptr;
  if (!owner.shares_domain_with(handle)) {
    throw Error(Errc::invalid_argument, "an endpoint's queues and counters must belong to its own domain");
  }
  return Access::state(*handle);
}

bool is_outgoing(Operation operation) {
  return operation == Operation::send || operation == Operation::read || operation == Operation::write ||
         operation == Operation::atomic;
}

}  // namespace

Reporter::Reporter(AddressVectorState& peers, const Bindings& bindings, Log log)
    : peers_(peers),
      log_(log),
      send_queue_(bound(bindings.send_queue, peers)),
      receive_queue_(bound(bindings.receive_queue, peers)) {
  count_remote_accesses(bindings.remote_reads, bindings.remote_writes);
}

void Reporter::count_remote_accesses(const Counter* reads, const Counter* writes) {
  std::tie(remote_reads_, remote_writes_) = std::pair(bound(reads, peers_), bound(writes, peers_));
  mark_as_remote(reads);
  mark_as_remote(writes);
}

void Reporter::count_late_failures(const Counter* counter) { late_failures_ = bound(counter, peers_); }

// The first branch is a shortcut for the commonest completion, and does just what `report` would.
[[gnu::hot]] void Reporter::completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) {
  QueueState* queue = queue_for(completion);
  const Peer number = peers_.number_of(peer);
  if (counter == nullptr && enqueue && completion.status.ok() && queue != nullptr && number != kUnlistedPeer &&
      !predates_renumbering(completion)) {
    completion.peer = number;
    return queue->push(completion, peers_.origin(peer));
  }
  report(completion, peer, counter, enqueue);
}

[[gnu::hot]] Completion* Reporter::enqueue_success(PeerIndex peer, Operation operation) {
  QueueState* queue = operation == Operation::send ? send_queue_.get() : receive_queue_.get();
  const Peer number = peers_.number_of(peer);
  Completion* completion =
      queue != nullptr && number != kUnlistedPeer ? queue->push_blank(peers_.origin(peer)) : nullptr;
  if (completion != nullptr) completion->peer = number;
  return completion;
}

inline QueueState* Reporter::queue_for(const Completion& completion) const {
  return is_outgoing(completion.operation) ? send_queue_.get() : receive_queue_.get();
}

inline bool Reporter::concerns_team(const Completion& completion, PeerIndex peer) const {
  return !completion.status.ok() && peers_.admission().lists_ranks() &&
         (peer == messaging::kAnySource || completion.status == Errc::revoked ||
          peers_.admission().is_rank(peers_.number_of(peer)));
}

void Reporter::report(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) {
  if (silent_ || (suspended_ && put_off({completion, peer, counter, enqueue}))) return;
  if (!completion.status.ok()) {
    note_failure(completion, peer);
    if (completion.buffered && late_failures_)
      late_failures_->count(completion.status, concerns_team(completion, peer));
  }
  if (counter != nullptr) {
    if (counter == RequestState::marker()) return finish_request(completion, peer);
    Access::state(*counter)->count(completion.status, concerns_team(completion, peer));
  }
  QueueState* queue = queue_for(completion);
  if (!enqueue || queue == nullptr) return;
  name_peer(completion, peer);
  if (concerns_team(completion, peer)) queue->note_teams_failure();
  queue->push(completion, peers_.origin(peer));
}

bool Reporter::put_off(const PutOff& report) {
  const bool is_request = report.counter == RequestState::marker();
  const Counter* counter = is_request ? static_cast<RequestState*>(report.completion.context)->counter : report.counter;
  if (counter == nullptr || !try_allocating([&] { put_off_.push_back(report); })) return false;
  needs_caller();
  return true;
}

void Reporter::needs_caller() {
  for (QueueState* queue : {send_queue_.get(), receive_queue_.get()}) {
    if (queue != nullptr) queue->raise_false_alarm();
  }
  peers_.domain().exit_guard.wake_counters();
}

void Reporter::resume() {
  if (!std::exchange(suspended_, false)) return;
  for (QueueState* queue : {send_queue_.get(), receive_queue_.get()}) {
    if (queue != nullptr) queue->end_false_alarm();
  }
  for (PutOff& each : std::exchange(put_off_, {})) report(each.completion, each.peer, each.counter, each.enqueue);
}

void Reporter::note_failure(Completion& completion, PeerIndex peer) const noexcept try {
  if (completion.status == Errc::canceled) {
    completion.status =
        Status(cancel_cause_.code(), completion.status.outcome()).caused_by(cancel_cause_.failed_rank());
  }
  if (!log_.shows(LogLevel::debug) || completion.status == Errc::no_message) return;
  name_peer(completion, peer);
  log_.write(LogLevel::debug, "{}", completion.describe());
} catch (const std::bad_alloc&) {
  // Only the line in the log is lost.
}

inline void Reporter::name_peer(Completion& completion, PeerIndex peer) const {
  if (peer == messaging::kAnySource) return;
  completion.peer = peers_.number_of(peer);
  if (completion.peer == kUnlistedPeer || !completion.status.ok() || predates_renumbering(completion))
    completion.address = peers_.table().address_of(peer);
}

void Reporter::finish_request(Completion& completion, PeerIndex peer) {
  auto& request = *static_cast<RequestState*>(completion.context);
  if (request.counter != nullptr)
    Access::state(*request.counter)->count(completion.status, concerns_team(completion, peer));
  name_peer(completion, peer);
  request.origin = peers_.origin(peer);
  request.concerns_team = concerns_team(completion, peer);
  request.finish(completion);
}

void Reporter::accessed(messaging::RemoteAccess access, Counter* region_counter) {
  CounterState* counter = access == messaging::RemoteAccess::read ? remote_reads_.get() : remote_writes_.get();
  if (counter != nullptr) counter->count({});
  if (region_counter != nullptr) Access::state(*region_counter)->count({});
}

void Reporter::peer_changed(PeerEvent& event, PeerIndex peer) try {
  event.peer = peers_.number_of(peer);
  event.address = peers_.table().address_of(peer);
  if (events_.size() == kMostEvents) events_.pop_front();
  events_.emplace_back(event, peer);
  event_ready_.raise();
  if (log_.shows(LogLevel::info)) log_.write(LogLevel::info, "{}", event.describe());
} catch (const std::bad_alloc&) {
  // The operations that failed with the peer have told the same story.
}

bool Reporter::completions_piled_up() const {
  return receive_queue_ && receive_queue_->size() >= Limits::unread_completions;
}

std::optional<PeerEvent> Reporter::take_event() {
  if (events_.empty()) return std::nullopt;
  auto [event, peer] = events_.front();
  peers_.domain().freed_numbers.rename(peers_.origin(peer), event.peer, event.address);
  events_.pop_front();
  if (events_.empty() && !events_ended_) event_ready_.lower();
  return event;
}

}  // namespace sennit::fabric
