#include "fabric/objects/exit_guard.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit::fabric {
namespace {

bool is_own(Stack* stack) { return stack->port().options().buffers_outlast_exit; }

// In the program's domain, the library's own endpoints carry the arrays of collectives, though never from just any
// peer.
bool uses_memory(Stack* stack) { return stack->messenger().uses_callers_memory(is_own(stack)); }

bool carries_collective(Stack* stack) { return is_own(stack) && uses_memory(stack); }

// From the back, since a stack that runs out of memory stops, and leaves the list.
template <class Visit>
void for_each_stack(const Inspector& inspector, Visit visit) {
  for (std::size_t index = inspector.stacks().size(); index-- > 0;) visit(inspector.stacks()[index]);
}

}  // namespace

void keep_regions_through_exit(Domain& domain) {
  DomainState& state = *Access::state(domain);
  const std::scoped_lock locked(state.progress);
  state.exit_guard.keep_regions();
}

void ExitGuard::region_lent(RegionKey key) {
  if (state_ == State::before_exit && !keeps_regions_) domain_.regions.mark_as_lent(key);
}

void ExitGuard::disown(AddressRange gone) {
  domain_.crew.disband();
  domain_.regions.close_lent_and_all_in(gone);
  for_each_stack(domain_.inspector, [gone](Stack* stack) {
    if (!gone.is_everything() || !is_own(stack)) stack->disown(gone);
  });
  resume();
  state_ = !gone.is_everything() && exposes_memory() ? State::holding : State::off;
  hold_end_ = now() + domain_.fabric->settings().peer_timeout / 2;
  amid_collective_ = std::ranges::any_of(domain_.inspector.stacks(), carries_collective);
}

Time ExitGuard::held_until(Time now, bool leader_asleep) {
  if (state_ == State::before_exit) disown({0, 0});  // An exit from a signal handler takes no steps.
  if (state_ == State::off) return {};
  const Duration peer_timeout = domain_.fabric->settings().peer_timeout;
  if (!is_library_thread() || leader_asleep) hold_end_ = now + peer_timeout / 2;
  if (!is_library_thread()) {
    resume();
    caller_sleeps_ = false;
  } else if (now >= hold_end_ && now < Progress::last_call_at_exit() + peer_timeout / 32) {
    resume();  // The margin is for a waiting thread that has lost its core.
  } else if (state_ == State::holding && !caller_sleeps_ && exposes_memory()) {
    if (now < hold_end_) return hold_end_;
    suspend();
  }
  return {};
}

void ExitGuard::caller_sleeps() {
  if (!was_suspended_ || is_library_thread()) return;
  resume();
  caller_sleeps_ = true;
}

void ExitGuard::wake_counters() {
  for (const auto& each : domain_.counters) {
    if (const std::shared_ptr<CounterState> counter = each.lock()) counter->changed.raise();
  }
}

bool ExitGuard::exposes_memory() const {
  const auto& stacks = domain_.inspector.stacks();
  return !domain_.regions.empty() || (!std::ranges::all_of(stacks, is_own) && std::ranges::any_of(stacks, uses_memory));
}

// A collective would go on to post more transfers of the same arrays, so its endpoint must close.
void ExitGuard::suspend() {
  state_ = State::suspended;
  was_suspended_ = true;
  domain_.regions.set_suspended(true);
  for_each_stack(domain_.inspector, [this](Stack* stack) {
    if (!is_own(stack)) return stack->suspend();
    if (amid_collective_ && uses_memory(stack)) stack->disown_and_close();
  });
}

void ExitGuard::resume() {
  if (state_ != State::suspended) return;
  state_ = State::holding;
  domain_.regions.set_suspended(false);
  for_each_stack(domain_.inspector, [](Stack* stack) { stack->resume(); });
}

}  // namespace sennit::fabric
