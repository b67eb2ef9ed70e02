#include "base/try_allocating.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/domain_state.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit {

void fabric::DomainState::disown(AddressRange gone) {
  const std::scoped_lock locked(progress);
  exit_guard.disown(gone);
  program.leaves();
  progress.posted();
  progress.reconsider_hold();
}

void fabric::DomainState::send_held_answers() {
  // From the back, since a stack that stops leaves the list.
  for (std::size_t index = inspector.stacks().size(); index-- > 0;) {
    Stack* const stack = inspector.stacks()[index];
    if (!try_allocating([stack] { stack->messenger().send_held_answers(); })) stack->stop(Errc::out_of_resources);
  }
}

bool fabric::DomainState::abort_sessions_with_replaced() {
  bool any = false;
  for (Stack* stack : inspector.stacks()) any |= stack->end_sessions_with_replaced();
  return any;
}

void fabric::DomainState::incarnations_replaced() {
  if (progress.inherited()) return;
  const std::scoped_lock locked(progress);
  if (!abort_sessions_with_replaced()) return;
  progress.posted();
  progress.poll();
}

void fabric::DomainState::report_meetings_at(const Address& address, std::vector<Meeting>& meetings) {
  if (progress.inherited()) return;
  const std::scoped_lock locked(progress);
  for (const Stack* stack : inspector.stacks()) {
    if (const std::optional<PeerIndex> there = stack->peers().table().find(address))
      stack->add_meetings_at(*there, meetings);
  }
}

Domain::Domain(Fabric& fabric) : state_(fabric::make_state<fabric::DomainState>(fabric::Access::state(fabric))) {
  fabric::setting_up([this] { listen_for_replacements(state_); });
}
Domain::Domain(Domain&&) noexcept = default;
Domain& Domain::operator=(Domain&&) noexcept = default;
Domain::~Domain() = default;

void Domain::progress() {
  const std::scoped_lock locked(state_->progress);
  state_->program.note_wait();
  state_->progress.poll();
}

void Domain::fail_remote_counters(Status reason) {
  const std::scoped_lock locked(state_->progress);
  if (std::exchange(state_->remote_failure, reason).ok() && reason.ok()) return;
  for (const auto& each : state_->counters) {
    const std::shared_ptr<fabric::CounterState> counter = each.lock();
    if (!counter) continue;
    const bool has_recovered = reason.ok() && is_peer_failure(counter->last_failure.code());
    counter->reach = has_recovered ? std::optional(counter->successes) : std::nullopt;
    counter->changed.waiters().changed();
    if (!counter->counts_remote_accesses) continue;
    if (reason.ok()) {
      counter->failure_unseen = false;  // Or the first wait of the next epoch would seem to be revoked too.
    } else {
      counter->count(reason);
    }
  }
}

}  // namespace sennit
