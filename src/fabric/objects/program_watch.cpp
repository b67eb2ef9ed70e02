#include "fabric/objects/program_watch.hpp"

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "fabric/objects/domain_state.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit::fabric {
namespace {

thread_local int destructors_of_thread = 0;

}  // namespace

ProgramWatch::InDestructor::InDestructor() { ++destructors_of_thread; }
ProgramWatch::InDestructor::~InDestructor() { --destructors_of_thread; }

void ProgramWatch::lock_and_note_wait() {
  if (!is_watching_.load(std::memory_order_relaxed)) return;
  const std::scoped_lock locked(domain_.progress);
  take_wait();
}

void ProgramWatch::take_wait() {
  if (is_library_thread() || destructors_of_thread != 0) return;
  awaits_wait_ = false;
  // A destructor of the program's own may wait too, so that sign is not enough where a checkpoint is at stake.
  const bool ends_doubt = !domain_.regions.closed_keys().presumes_failure();
  if (ends_doubt && closer_ == std::this_thread::get_id()) goes_on();
  is_watching_ = ends_doubt && closer_ != std::thread::id();
}

void ProgramWatch::lock_and_go_on() {
  const std::scoped_lock locked(domain_.progress);
  if (closer_ == std::this_thread::get_id()) goes_on();
}

void ProgramWatch::set_knows_of_failure(bool knows) {
  if (knows_of_failure_.exchange(knows) != knows && listeners_.on_knowledge) listeners_.on_knowledge(knows);
}

void ProgramWatch::watch_for_waits() { is_watching_ = awaits_wait_ = true; }

bool ProgramWatch::has_called_wait() const { return !awaits_wait_ || domain_.progress.has_waiters(); }

bool ProgramWatch::has_waited() const {
  const auto has_receives = [](Stack* stack) {
    return !stack->port().options().buffers_outlast_exit && stack->messenger().caller_state().receives != 0;
  };
  return has_called_wait() || std::ranges::any_of(domain_.inspector.stacks(), has_receives);
}

void ProgramWatch::region_closed() {
  if (!domain_.regions.closed_keys().in_doubt()) return;
  closer_ = std::this_thread::get_id();
  is_watching_ = true;
  if (domain_.progress.has_alarm()) return;
  domain_.progress.set_alarm(deadline_after(now(), domain_.fabric->settings().peer_timeout / 2), [this] {
    domain_.regions.closed_keys().owner_stays_away();
    end_doubt();
  });
}

void ProgramWatch::goes_on() {
  closer_ = std::thread::id();
  domain_.regions.closed_keys().owner_goes_on();
  if (!domain_.progress.has_alarm()) return;
  end_doubt();
  domain_.progress.posted();
}

void ProgramWatch::leaves() {
  domain_.regions.closed_keys().owner_leaves();
  if (!domain_.progress.has_alarm()) return;
  end_doubt();
  domain_.progress.posted();
}

void ProgramWatch::end_doubt() {
  domain_.progress.set_alarm(kNever, {});
  domain_.send_held_answers();
}

}  // namespace sennit::fabric
