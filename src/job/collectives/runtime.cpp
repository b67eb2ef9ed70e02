#include "job/collectives/runtime.hpp"

#include <poll.h>

#include <numeric>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "base/on_wait.hpp"
#include "base/try_allocating.hpp"
#include "base/uncancelable.hpp"
#include "fabric/objects/counter_state.hpp"

namespace sennit::collectives {
namespace {

using std::chrono::milliseconds;

// While callers come and go, the background thread looks this often whether they have left. A caller that stays on the
// queue for longer wakes it instead.
constexpr milliseconds kStandBy{1};
// Also after a failure, since the last messages of calls that succeeded may be waiting for a short outage to end.
constexpr Duration kLinger = std::chrono::seconds(10);

/// Whether it stands for a completion that the queue had no memory for.
bool was_lost(const Completion& completion) {
  return completion.status == Errc::out_of_resources && completion.tag == 0 && completion.label == 0 &&
         completion.operation != Operation::watch;
}

Collective referring_to(const Reduction::Combine& operation, const Collective& call) {
  Collective same{call.kind, call.in, call.out, call.reduction.op, call.root, call.counts, call.receive_counts};
  same.sends = call.sends;
  same.receives = call.receives;
  same.reduction.commutative = call.reduction.commutative;
  same.reduction.element = call.reduction.element;
  if (operation) same.reduction.combine = std::cref(operation);
  return same;
}

}  // namespace

Runtime::Runtime(Resources resources)
    : resources_(std::move(resources)),
      background_counter_(resources_.domain),
      stop_(resources_.domain),
      channel_(resources_.endpoint, resources_.peers, background_counter_) {
  try {
    background_counter_.descriptor();
    stop_.descriptor();
    at_exit_.emplace(AtExit::Actions{.disown = [this](AddressRange gone) { disown(gone); }});
    background_ = start_library_thread("sennit-groups", [this] { run_background(); });
  } catch (...) {
    // The engine has receives posted, whose completions no later runtime must see. A recovery may yet use the port.
    resources_.endpoint.end_epoch();
    while (resources_.queue.next(Duration::zero())) continue;
    throw;
  }
}

Runtime::~Runtime() { close(); }

Group Runtime::make_group(Context context, std::shared_ptr<const Layout> layout, Rank rank,
                          std::vector<int> job_ranks) {
  const Lock lock = enter();
  Communicator& group = engine_.add_group(context, std::move(layout), rank);
  return Group(std::make_unique<GroupState>(shared_from_this(), group, std::move(job_ranks)));
}

void Runtime::close() {
  const Uncancelable uncancelable;
  Lock lock(mutex_);
  if (std::exchange(closed_, true)) return;
  lock.unlock();
  stop_.add(1);
  driver_left_.notify_all();
  // A reduction of the program's may have called `exit` on that thread, which then destroys a static job.
  if (exit_has_begun && background_.get_id() == std::this_thread::get_id()) {
    background_.detach();
  } else {
    background_.join();
  }
  lock.lock();
  // A peer must hear why the group failed before it hears that we have closed, or it would blame us.
  const Time deadline = now() + kLinger;
  while (!has_lost_completions_ && engine_.sending_notices() && now() < deadline)
    advance(lock, std::max(deadline - now(), Duration::zero()));

  channel_.detach();
  resources_.endpoint.close(std::max(deadline - now(), Duration::zero()));
  while (driving_) {
    resources_.queue.interrupt();
    advance(lock, kForever);
  }
  drain_queue(lock);
  wake_waiters();
  destroy_ended_operations(lock);
}

bool Runtime::idle() {
  const Lock lock = enter();
  return engine_.idle();
}

void Runtime::close_at_exit() {
  Lock lock = enter();
  exiting_ = true;
  lock.unlock();
  close();
}

std::shared_ptr<Call> Runtime::run(Communicator& group, const Collective& collective, CallOptions options,
                                   const OnWait& on_wait) {
  Lock lock = enter();
  options.deferred = &computations_;
  const std::optional<Milestone> milestone = enter_milestone(group, collective);
  std::shared_ptr<Call> call =
      start_call(group, referring_to(collective.reduction.combine, collective), std::move(options));
  if (driving_) hand_looks_over();
  if (on_wait) wait_interruptibly(lock, group, *call, on_wait);
  while (!call->done()) advance_call(lock, group, *call, kForever);
  // The process may exit at once, and its last messages must have left by then.
  if (channel_.may_hold_sends()) advance(lock, Duration::zero());
  fabric::ProgramWatch& program = fabric::Access::state(stop_)->domain().program;
  if (!call->failure()) {
    if (milestone) resources_.milestones->leave(*milestone, now());
    program.note_joint_step();
    return call;
  }
  program.note_reported(call->failure()->code);
  wake_waiters();
  return call;
}

// A call that was half made may have posted transfers, and one that was not made leaves the other members waiting.
std::shared_ptr<Call> Runtime::start_call(Communicator& group, const Collective& collective, CallOptions options) try {
  fabric::Access::state(stop_)->domain().program.lock_and_note_wait();
  engine_.loose_sends().note_call(group.context());
  options.held = options.confirmed && engine_.loose_sends().of_several_groups;
  if (options.held) held_since_.reset();
  return engine_.start(group, collective, std::move(options));
} catch (const std::bad_alloc&) {
  if (!closed_) resources_.endpoint.close(Duration::zero());
  wake_waiters();
  throw;
}

std::optional<Milestone> Runtime::enter_milestone(const Communicator& group, const Collective& collective) const {
  using enum Collective::Kind;
  const bool has_part_of_each = (collective.kind == all_reduce || collective.kind == all_gather) &&
                                collective.out.size_bytes() != 0 && collective.counts.empty();
  if (group.layout().size() != resources_.job_size || (collective.kind != barrier && !has_part_of_each))
    return std::nullopt;
  return resources_.milestones->enter(static_cast<std::uint64_t>(group.context()), group.next_sequence(), coarse_now());
}

void Runtime::wait_interruptibly(Lock& lock, Communicator& group, Call& call, const OnWait& on_wait) {
  for (Time due = now() + kOnWaitPeriod; !call.done();) {
    advance_call(lock, group, call, kOnWaitPeriod);
    if (call.done() || now() < due) continue;
    lock.unlock();
    try {
      InOnWait::call(on_wait);
      owner_.check();  // It may have forked.
    } catch (...) {
      if (owner_.inherited()) throw;
      abort(group);
      lock.lock();
      while (!call.done()) advance(lock, kForever);  // Until then its transfers use the caller's buffers.
      throw;
    }
    lock.lock();
    due = now() + kOnWaitPeriod;
  }
}

// A member ends its earlier calls of this group before it begins a confirmed one. It cannot do that for other groups,
// whose members may start theirs only afterwards. So we wait for it to take our last messages of those. The call is
// made first, so that its watchdog finds a dead member in the same time.
void Runtime::advance_call(Lock& lock, Communicator& group, Call& call, Duration timeout) {
  if (!call.held() || call.sequence() != group.oldest_sequence()) return advance(lock, timeout);
  if (awaits_loose_sends()) return advance(lock, kStandBy);  // No completion tells of their delivery.
  if (!try_allocating([&] { engine_.release(group, call); }) && !closed_) resources_.endpoint.close(Duration::zero());
  wake_waiters();
}

// All members have begun a call that has succeeded here, and so take its messages whatever their programs do next. That
// is not so for a call that is under way, but an exit amid one is a crash anyway.
bool Runtime::awaits_loose_sends() {
  if (closed_ || engine_.calls() > 1) return false;
  LooseSends& sends = engine_.loose_sends();
  const Duration slice = held_since_ ? Duration::zero() : kStandBy;
  if (!held_since_) held_since_ = now();
  if (resources_.endpoint.flush(slice) != Errc::timed_out) {
    sends = {};
    return false;
  }
  sends.may_be_stranded |= now() - *held_since_ >= kLinger;
  return !sends.may_be_stranded;
}

Request Runtime::start(Communicator& group, const Collective& collective) {
  std::list<Reduction::Combine> copy;
  if (collective.reduction.combine) copy.push_back(collective.reduction.combine);
  const auto operation = copy.empty() ? std::nullopt : std::optional(copy.begin());
  Lock lock = enter();
  if (closed_) throw Error(Errc::closed, "the group's job has ended");
  operations_.splice(operations_.end(), copy);
  const auto call = std::make_shared<std::weak_ptr<Call>>();
  const auto promise =
      std::make_shared<RequestPromise>(resources_.domain, [self = shared_from_this(), call](Duration timeout) {
        Lock waiting(self->mutex_);
        if (const auto pending = call->lock(); pending && !pending->done()) self->advance(waiting, timeout);
      });
  const std::optional<Milestone> milestone = enter_milestone(group, collective);
  std::function<void(const Call&)> complete = [this, promise, operation, milestone](const Call& done) {
    if (milestone && !done.failure()) resources_.milestones->leave(*milestone, now());
    if (operation) ended_operations_.splice(ended_operations_.end(), operations_, *operation);
    Status status;
    if (const auto& failure = done.failure()) {
      status = Status(failure->code, Outcome::may_have_happened).caused_by(failure->revocation.failed_rank());
    }
    promise->complete({.status = status, .operation = Operation::collective});
  };
  Request request = promise->request();  // If it were destroyed here, it would wait under the lock.
  try {
    *call = start_call(group, referring_to(operation ? **operation : collective.reduction.combine, collective),
                       {.background = true, .deferred = &computations_, .on_done = std::move(complete)});
  } catch (...) {
    request.detach();
    throw;
  }
  hand_looks_over();
  if (group.failure()) wake_waiters();
  destroy_ended_operations(lock);
  return request;
}

void Runtime::flush(const OnWait& on_wait) {
  Lock lock = enter();
  const Time deadline = now() + kLinger;
  // In slices, since the endpoint may go once the mutex is released.
  while (!closed_ && resources_.endpoint.flush(kStandBy) == Errc::timed_out && now() < deadline) {
    advance(lock, Duration::zero());
    lock.unlock();
    InOnWait::call(on_wait);
    lock = enter();
  }
}

void Runtime::leave(const Group& group) {
  const auto state = group.state();
  state->runtime->abort(state->communicator, Errc::peer_closed);
}

Group Runtime::duplicate(Group& group, const OnWait& on_wait) {
  const auto parent = group.state();
  Lock lock = parent->runtime->enter();
  const Sequence sequence = parent->communicator.next_sequence();
  const bool had_failed = parent->communicator.failure().has_value();
  lock.unlock();
  try {
    return group.split(0, 0, on_wait);
  } catch (...) {
    if (had_failed || parent->runtime->owner_.inherited()) throw;
    const std::optional<Failure> failure = parent->runtime->failure_of(parent->communicator).first;
    // The new group finds a member's failure by itself.
    if (!failure || (failure->code != Errc::canceled && failure->cause != Failure::Cause::gave_up)) throw;
    std::vector<Rank> all(parent->communicator.layout().size());
    std::iota(all.begin(), all.end(), 0);
    parent->part(all, sequence, 0).abort();
    throw;
  }
}

void Runtime::abort(Communicator& group, Errc code) {
  const Lock lock = enter();
  if (!try_allocating([&] { engine_.abort(group, code); }) && !closed_) resources_.endpoint.close(Duration::zero());
  wake_waiters();
}

void Runtime::break_down() {
  const Lock lock = enter();
  if (!closed_) resources_.endpoint.close(Duration::zero());
  wake_waiters();
}

void Runtime::fail(Communicator& group, const Failure& failure) {
  const Lock lock = enter();
  engine_.fail(group, failure);
  wake_waiters();
}

void Runtime::fail_groups_of_restarted(const std::set<Address>& members) {
  const Lock lock = enter();
  engine_.fail_groups_of_restarted(members);
  wake_waiters();
}

void Runtime::give_up_all(Errc code, Failure::Cause cause) {
  const Lock lock = enter();
  engine_.give_up_all(code, cause);
  wake_waiters();
}

void Runtime::set_alarm(std::vector<Context> groups, std::function<void()> ring) {
  const Lock lock = enter();
  engine_.set_alarm(std::move(groups), std::move(ring));
}

// Completions that came in time may still be queued, and would take their calls a step further.
void Runtime::revoke_calls(Status revocation) {
  const Uncancelable uncancelable;
  Lock lock = enter();
  if (closed_) return;
  // A call stops before its failure is spread, which is what takes memory, and which an ended epoch cannot do anyway.
  try_allocating([&] { engine_.revoke_calls(revocation); });
  wake_waiters();
  driver_left_.wait(lock, [this] { return !computing_ || computing_ == std::this_thread::get_id(); });
}

std::pair<std::optional<Failure>, std::exception_ptr> Runtime::failure_of(const Communicator& group) {
  const Lock lock = enter();
  return {group.failure(), group.exception()};
}

void Runtime::remove(Communicator& group) {
  if (owner_.inherited()) return;
  Lock lock(mutex_);
  try_allocating([&] { engine_.remove_group(group); });
  destroy_ended_operations(lock);
}

void Runtime::set_successor(Group& group, std::shared_ptr<const Group> successor) {
  Lock lock = enter();
  group.state_->successor.swap(successor);
  group.state_->has_successor = true;
  lock.unlock();  // Destroying the earlier one takes the mutex.
}

std::shared_ptr<const GroupState> Runtime::successor_of(const GroupState& group) {
  const Lock lock = enter();
  return {group.successor, group.successor->state_.get()};
}

Runtime::Lock Runtime::enter() {
  owner_.check();
  return Lock(mutex_);
}

void Runtime::follow(Lock& lock, Duration timeout) {
  const Uncancelable uncancelable;
  ++followers_;
  timeout == kForever ? driver_left_.wait(lock) : void(driver_left_.wait_for(lock, timeout));
  --followers_;
}

void Runtime::advance(Lock& lock, Duration timeout) {
  if (driving_ || channel_.detached()) return follow(lock, timeout);
  timeout = std::min(timeout, look_if_due());
  driving_ = true;
  ++drives_;
  channel_.reading_queue();
  lock.unlock();
  const std::size_t count =
      timeout == Duration::zero() ? resources_.queue.poll(completions_) : resources_.queue.wait(completions_, timeout);
  lock.lock();
  driving_ = false;
  if (followers_ != 0) driver_left_.notify_all();
  dispatch(lock, {completions_.data(), count});
}

// The engine allocates only to spread a failure, or within a call, which catches what it throws. If the former finds no
// memory, closing the endpoint is the one way left to keep anybody from waiting for ever.
void Runtime::dispatch(Lock& lock, std::span<const Completion> completions) {
  for (const Completion& completion : completions) {
    if (was_lost(completion)) forget_transfers();
    if (has_lost_completions_) continue;
    if (!is_collective(completion.tag) && completion.operation != Operation::watch) {
      if (resources_.other_completions) resources_.other_completions(completion);
    } else if (!try_allocating([&] { engine_.completed(completion); })) {
      resources_.endpoint.close(Duration::zero());
    }
  }
  if (channel_.has_buffered() && !std::exchange(checking_sends_, true)) background_counter_.add(1);
  if (!computations_.empty() && !computing_) run_computations(lock);
  destroy_ended_operations(lock);
}

Duration Runtime::look_if_due() {
  if (!engine_.wants_looks() || has_lost_completions_) return kForever;
  const Time time = now();
  if (time < next_look_) return next_look_ - time;
  next_look_ = time + Engine::kLookPeriod;
  if (!try_allocating([&] { engine_.look(); })) resources_.endpoint.close(Duration::zero());
  wake_waiters();
  return Duration::zero();  // The call that the caller waits for may have ended.
}

void Runtime::hand_looks_over() {
  if (closed_ || std::exchange(background_takes_looks_, true)) return;
  background_counter_.add(1);
  driver_left_.notify_all();
}

// An exit amid a call stays a crash, and wakes no thread that waits for the call.
void Runtime::disown(AddressRange gone) {
  const Lock lock(mutex_);
  if (closed_ || engine_.idle()) return;
  if (gone.is_everything()) return resources_.endpoint.disown_buffers();
  if (!try_allocating([&] { engine_.abort_calls_in(gone); })) resources_.endpoint.close(Duration::zero());
  wake_waiters();
}

// Nothing says which transfer the completion was for, so its call would wait for ever.
void Runtime::forget_transfers() {
  if (std::exchange(has_lost_completions_, true)) return;
  resources_.endpoint.close(Duration::zero());
  engine_.forget_transfers();
  wake_waiters();
}

void Runtime::destroy_ended_operations(Lock& lock) {
  if (exiting_) return;
  Exceptions unused;
  for (auto next = exceptions_.begin(); next != exceptions_.end();) {
    if (const auto each = next++; each->use_count() == 1) unused.splice(unused.end(), exceptions_, each);
  }
  if (ended_operations_.empty() && unused.empty()) return;
  std::list<Reduction::Combine> ended;
  ended.swap(ended_operations_);
  lock.unlock();
  ended.clear();
  unused.clear();
  lock.lock();
}

void Runtime::run_computations(Lock& lock) {
  computing_ = std::this_thread::get_id();
  while (!computations_.empty()) {
    const Computation computation = std::move(computations_.front());
    computations_.pop_front();
    std::exception_ptr thrown;
    if (!computation.call->stopped()) {
      Exceptions exceptions;
      lock.unlock();
      thrown = compute(computation, exceptions);
      lock.lock();
      exceptions_.splice(exceptions_.end(), exceptions);
    }
    if (!try_allocating([&] { engine_.computed(computation, std::move(thrown)); }) && !channel_.detached())
      resources_.endpoint.close(Duration::zero());
    wake_waiters();
  }
  computing_.reset();
}

std::exception_ptr Runtime::compute(const Computation& computation, Exceptions& thrown) try {
  computation.run();
  return nullptr;
} catch (...) {
  const auto keep = [&] { thrown.push_back(std::make_shared<const std::exception_ptr>(std::current_exception())); };
  return try_allocating(keep) ? std::make_exception_ptr(OperationThrew{thrown.back()})
                              : std::make_exception_ptr(std::bad_alloc());
}

// While a computation runs, another thread may become the driver. It then has the queue.
void Runtime::drain_queue(Lock& lock) {
  while (const std::size_t count = driving_ ? 0 : resources_.queue.poll(completions_))
    dispatch(lock, {completions_.data(), count});
}

// A call that another thread waits for may have ended without a completion, and notices may be on their way.
void Runtime::wake_waiters() {
  if (engine_.notice_backlog() != 0) hand_looks_over();
  if (driving_) resources_.queue.interrupt();
  driver_left_.notify_all();
}

void Runtime::run_background() {
  std::array<pollfd, 2> watched{{{stop_.descriptor(), POLLIN, 0}, {background_counter_.descriptor(), POLLIN, 0}}};
  Time next_retry = kNever;
  Duration sleep = kForever;
  std::uint64_t drives_seen = 0;
  for (bool standing_by = false;;) {
    const milliseconds timeout = sleep == kForever ? milliseconds(-1) : std::chrono::ceil<milliseconds>(sleep);
    ::poll(watched.data(), standing_by ? 1 : 2, static_cast<int>(timeout.count()));
    Lock lock(mutex_);
    if (closed_) return;
    if (watched[0].revents != 0) stop_.value();  // An exit has made every counter's descriptor readable.
    if (now() >= next_retry) {
      next_retry = kNever;
      checking_sends_ = channel_.recheck_buffered();
      try_allocating([&] { engine_.retry_notices(); });
    }
    standing_by = driving_ && (standing_by || watched[1].revents != 0);
    if (!driving_) {
      background_counter_.value();  // Makes its descriptor unreadable again.
      drain_queue(lock);
      destroy_ended_operations(lock);
      resources_.queue.prepare_to_sleep();
    }
    if (closed_) return;
    sleep = look_if_due();
    background_takes_looks_ = sleep != kForever;
    const bool must_retry = checking_sends_ || engine_.has_undelivered_notices();
    if (must_retry && next_retry == kNever) next_retry = now() + Engine::kNoticeRetryPeriod;
    if (next_retry != kNever) sleep = std::min(sleep, std::max(next_retry - now(), Duration::zero()));
    if (standing_by && std::exchange(drives_seen, drives_) == drives_) follow(lock, sleep);
    if (standing_by) sleep = kStandBy;
  }
}

}  // namespace sennit::collectives
