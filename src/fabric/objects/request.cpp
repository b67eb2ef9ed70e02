#include "sennit/request.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "fabric/objects/endpoint_state.hpp"
#include "fabric/objects/request_state.hpp"

namespace sennit {

using fabric::Access;
using fabric::RequestState;

namespace {

Duration time_until(Time deadline) { return deadline == kNever ? kForever : std::max(deadline - now(), Duration{}); }

Completion pending_as(const RequestState& state, Errc code) {
  Completion pending = state.completion;
  pending.status = {code, Outcome::may_have_happened};
  return pending;
}

inline Completion await(RequestState& state, Duration timeout) {
  if (state.inherited() && !state.ended()) return pending_as(state, Errc::closed);
  if (state.advance) {
    const Time deadline = deadline_after(now(), timeout);
    for (bool in_time = true; in_time && !state.ended(); in_time = now() < deadline)
      state.advance(time_until(deadline));
    timeout = Duration::zero();
  }
  if (!state.ended()) {
    const auto locked = state.lock();
    state.domain().program.note_wait();
    const auto ended = [&state] { return state.ended(); };
    if (!ended() && !state.progress().wait(ended, timeout, state.waiters)) return pending_as(state, Errc::timed_out);
  }
  return state.result();
}

}  // namespace

Completion RequestState::renamed() const {
  Completion copy = completion;
  const auto locked = lock();
  domain().freed_numbers.rename(origin, copy.peer, copy.address);
  return copy;
}

void RequestState::finish(const Completion& result) {
  const std::shared_ptr<RequestState> until_return = std::move(self);
  void* const context = completion.context;
  completion = result;
  completion.context = context;
  while (Suspension* suspension = awaiting.pop_front()) {
    suspension->queue->ready.push_back(*suspension);
    suspension->queue->waiters.changed();
  }
  waiters.changed();
  ++domain().requests_finished;
  ended_.store(true, std::memory_order_release);
}

Request& Request::operator=(Request&& other) noexcept {
  Request overwritten(std::move(other));
  std::swap(state_, overwritten.state_);
  return *this;
}

Request::~Request() {
  if (!state_ || state_->ended()) return;
  cancel();
  const fabric::ProgramWatch::InDestructor in_destructor;
  await(*state_, kForever);
}

bool Request::test() {
  if (!state_ || state_->ended()) return true;
  if (state_->inherited()) return true;  // `wait` says why.
  if (state_->advance) {
    state_->advance(Duration::zero());
    return state_->ended();
  }
  const auto locked = state_->lock();
  state_->domain().program.note_wait();
  state_->progress().poll([this] { return state_->ended(); });
  return state_->ended();
}

Completion Request::wait(Duration timeout) {
  if (!state_) return {};
  const Completion completion = await(*state_, timeout);
  if (state_->ended() && state_->concerns_team) state_->domain().program.note_reported(completion.status);
  if (completion.operation == Operation::collective && completion.status.ok() && !state_->inherited())
    state_->domain().program.note_joint_step();
  return completion;
}

bool Request::cancel() {
  if (!state_ || state_->ended()) return false;
  const std::shared_ptr<fabric::EndpointState> receiver = state_->receiver.lock();
  return receiver && receiver->cancel(state_.get());
}

Completion wait_all(std::span<Request> requests, Duration timeout) {
  const Time deadline = timeout == kForever ? kNever : deadline_after(now(), timeout);
  Completion first_failure;
  for (Request& request : requests) {
    const Completion completion = request.wait(time_until(deadline));
    if (first_failure.status.ok() && !completion.status.ok()) first_failure = completion;
  }
  return first_failure;
}

std::optional<std::size_t> wait_any(std::span<Request> requests, Duration timeout) {
  const auto candidate = [&](std::size_t index) -> RequestState* {
    RequestState* state = Access::state(requests[index]).get();
    return state != nullptr && !state->returned_by_wait_any ? state : nullptr;
  };
  const Time deadline = deadline_after(now(), timeout);
  std::vector<fabric::DomainState*> domains;
  std::vector<fabric::WaitQueue*> queues;
  for (bool time_is_up = false;; time_is_up = now() >= deadline) {
    domains.clear();
    for (std::size_t index = 0; index < requests.size(); ++index) {
      RequestState* state = candidate(index);
      if (state == nullptr) continue;
      if (state->ended()) {
        state->returned_by_wait_any = true;
        return index;
      }
      if (std::ranges::find(domains, &state->domain()) == domains.end()) domains.push_back(&state->domain());
    }
    if (domains.empty() || time_is_up) return std::nullopt;

    for (fabric::DomainState* domain : domains) {
      const std::scoped_lock locked(domain->progress);
      domain->program.note_wait();
      // The list is searched again only after some request of the domain has ended.
      std::optional<std::uint64_t> searched_at;
      bool found = false;
      const auto one_has_ended = [&] {
        if (found || std::exchange(searched_at, domain->requests_finished) == domain->requests_finished) return found;
        for (std::size_t i = 0; i < requests.size() && !found; ++i) found = candidate(i) && candidate(i)->ended();
        return found;
      };
      const Duration left = time_until(deadline);
      const Duration slice = domains.size() == 1 ? left : std::min(left, fabric::kTimeSliceOfDomain);
      queues.clear();
      for (std::size_t index = 0; index < requests.size(); ++index) {
        if (RequestState* state = candidate(index); state && &state->domain() == domain)
          queues.push_back(&state->waiters);
      }
      if (one_has_ended() || domain->progress.wait(one_has_ended, slice, queues)) break;
    }
  }
}

RequestPromise::RequestPromise(Domain& domain, std::function<void(Duration)> advance)
    : state_(fabric::make_state<RequestState>(Access::state(domain))) {
  state_->advance = std::move(advance);
}

RequestPromise::~RequestPromise() {
  if (state_ && !state_->inherited()) complete({.status = {Errc::canceled, Outcome::may_have_happened}});
}

Request RequestPromise::request() const { return fabric::make_request(state_); }

void RequestPromise::complete(const Completion& completion) {
  const auto locked = state_->lock();
  if (state_->ended()) return;
  state_->completion.context = completion.context;
  state_->finish(completion);
}

}  // namespace sennit
