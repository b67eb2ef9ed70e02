#include <algorithm>

#include "base/clock.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/domain_state.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit {

// In the program's domain, the library's own endpoints carry the arrays of collectives, though never from just any
// peer.
bool fabric::DomainState::exposes_memory() {
  const auto is_own = [](Stack* stack) { return stack->port().options().buffers_outlast_exit; };
  const auto uses_memory = [&](Stack* stack) { return stack->messenger().uses_callers_memory(is_own(stack)); };
  const auto& stacks = inspector.stacks();
  return !regions.empty() || (!std::ranges::all_of(stacks, is_own) && std::ranges::any_of(stacks, uses_memory));
}

// Exit handlers may free the memory that is left, or may still need it. So peers are served only while the program is
// in the library, and otherwise wait as they would for a paused process. That must end before they give us up.
void fabric::DomainState::disown(AddressRange gone) {
  const std::scoped_lock locked(progress);
  regions.close_all_in(gone);
  // From the back, since a stack that runs out of memory stops, and leaves the list.
  for (std::size_t index = inspector.stacks().size(); index-- > 0;) {
    Stack& stack = *inspector.stacks()[index];
    if (!gone.is_everything() || !stack.port().options().buffers_outlast_exit) stack.disown(gone);
  }
  progress.posted();
  const bool must_hold = !gone.is_everything() && exposes_memory();
  progress.hold_until(must_hold ? now() + fabric->settings().peer_timeout / 2 : Time{});
}

void fabric::DomainState::incarnations_replaced() {
  if (progress.inherited()) return;
  const std::scoped_lock locked(progress);
  bool any = false;
  for (Stack* stack : inspector.stacks()) any |= stack->end_sessions_with_replaced();
  if (!any) return;
  progress.posted();
  progress.poll();
}

Domain::Domain(Fabric& fabric) : state_(fabric::make_state<fabric::DomainState>(fabric::Access::state(fabric))) {
  fabric::setting_up([this] { listen_for_replacements(state_); });
}
Domain::Domain(Domain&&) noexcept = default;
Domain& Domain::operator=(Domain&&) noexcept = default;
Domain::~Domain() = default;

void Domain::progress() {
  const std::scoped_lock locked(state_->progress);
  state_->progress.poll();
}

void Domain::fail_remote_counters(Status reason) {
  const std::scoped_lock locked(state_->progress);
  if (std::exchange(state_->remote_failure, reason).ok() && reason.ok()) return;
  for (const auto& each : state_->counters) {
    const std::shared_ptr<fabric::CounterState> counter = each.lock();
    if (!counter || !counter->counts_remote_accesses) continue;
    if (reason.ok()) {
      counter->failure_unseen = false;  // Or the first wait of the next epoch would seem to be revoked too.
    } else {
      counter->count(reason);
    }
  }
}

}  // namespace sennit
