#include "sennit/counter.hpp"

#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"

namespace sennit {
namespace {

// A caller reads the two counts in turn and then sleeps. So reading one must not swallow the news of the other.
void refresh(fabric::CounterState& counter, std::uint64_t fabric::CounterState::Counts::* other) {
  const std::uint64_t before = counter.successes + counter.errors;
  counter.domain().program.note_wait();
  counter.progress().poll([&] { return counter.successes + counter.errors != before; });
  const fabric::CounterState::Counts now{counter.successes, counter.errors};
  if (std::exchange(counter.at_last_read, now).*other == now.*other) counter.changed.lower();
}

}  // namespace

Counter::Counter(Domain& domain) : state_(fabric::make_state<fabric::CounterState>(fabric::Access::state(domain))) {
  const auto locked = state_->lock();
  auto& counters = state_->domain().counters;
  if (counters.size() == counters.capacity()) std::erase_if(counters, [](const auto& each) { return each.expired(); });
  fabric::setting_up([&] { counters.push_back(state_); });
}
Counter::Counter(Counter&&) noexcept = default;
Counter& Counter::operator=(Counter&&) noexcept = default;
Counter::~Counter() = default;

std::uint64_t Counter::value() {
  const auto locked = state_->lock();
  refresh(*state_, &fabric::CounterState::Counts::errors);
  return state_->successes;
}

std::uint64_t Counter::errors() {
  const auto locked = state_->lock();
  refresh(*state_, &fabric::CounterState::Counts::successes);
  state_->failure_unseen = false;
  if (state_->errors != 0 && state_->failure_concerns_team)
    state_->domain().program.note_reported(state_->last_failure);
  return state_->errors;
}

void Counter::add(std::uint64_t successes, std::uint64_t errors) {
  const auto locked = state_->lock();
  state_->successes += successes;
  state_->expect(successes);
  state_->changed.raise();
  if (errors == 0) return;
  state_->errors += errors - 1;
  state_->count(Errc::canceled);
}

void Counter::set_value(std::uint64_t successes) {
  const auto locked = state_->lock();
  state_->successes = successes;
  if (state_->reach) state_->failure_unseen = false;
  state_->changed.raise();
}

void Counter::set_errors(std::uint64_t errors) {
  const auto locked = state_->lock();
  state_->errors = errors;
  state_->last_failure = Errc::canceled;
  state_->failure_unseen = false;
  state_->changed.raise();
}

Status Counter::wait(std::uint64_t threshold, Duration timeout) {
  if (state_->inherited()) return Errc::closed;
  fabric::CounterState& counter = *state_;
  const auto locked = counter.lock();
  const Status& remote_failure = counter.domain().remote_failure;
  const auto cut_off = [&] { return counter.counts_remote_accesses && !remote_failure.ok(); };
  const auto over = [&, errors_before = counter.errors] {
    return counter.successes >= threshold || counter.has_failure_for(threshold) || counter.errors != errors_before ||
           cut_off();
  };
  counter.domain().program.note_wait();
  const bool in_time = over() || counter.progress().wait(over, timeout, counter.changed.waiters());
  counter.at_last_read = {counter.successes, counter.errors};
  counter.changed.lower();
  if (!in_time) return Errc::timed_out;
  if (counter.successes >= threshold) return {};
  counter.failure_unseen = false;
  const Status failure = cut_off() ? remote_failure : counter.last_failure;
  if (counter.failure_concerns_team || cut_off()) counter.domain().program.note_reported(failure);
  return failure;
}

std::pair<std::uint64_t, Status> Counter::failures() const {
  const auto locked = state_->lock();
  return {state_->errors, state_->last_failure};
}

std::uint64_t Counter::mark_errors_seen(std::uint64_t count) {
  const auto locked = state_->lock();
  if (count < state_->errors) return count;
  state_->failure_unseen = false;
  return state_->errors;
}

int Counter::descriptor() {
  const auto locked = state_->lock();
  return state_->changed.descriptor();
}

}  // namespace sennit
