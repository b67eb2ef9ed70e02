#include "lanes/thread_crew.hpp"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/at_exit.hpp"
#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "base/try_allocating.hpp"
#include "base/uncancelable.hpp"
#include "lanes/cores.hpp"
#include "sennit/status.hpp"

namespace sennit::lanes {
namespace {

using namespace std::chrono_literals;

// journal/lanes.md has the measurements.
constexpr Duration kLongestIdling = 1ms;  // A lock-step job comes back with its next step within this.
constexpr Duration kCountPeriod = 20ms;
constexpr Duration kOfferPeriod = 100us;
constexpr Duration kShortestRest = 1ms, kLongestRest = 256ms;
constexpr Duration kTwoJobs = 30us, kLongJob = 50us;

void relax() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

bool is_running(std::jthread& thread) {
  clockid_t clock{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock) != 0) return false;
  const Duration used = read_clock(clock);
  return read_clock(clock) != used;
}

}  // namespace

std::size_t ThreadCrew::size() {
  if (size_ == 0) {
    const std::size_t size = most_lanes_ == 1 ? 1 : lanes_for(usable_cores(), most_lanes_);
    workers_ = std::make_unique<Worker[]>(size - 1);
    size_ = size;
  }
  return size_;
}

Time ThreadCrew::time(Time /*pass*/) const { return now(); }

bool ThreadCrew::has_idle_cores(Time now) {
  if (size() == 1) return false;
  if (std::ranges::any_of(workers(), [](const Worker& each) { return each.rests_until.load() == Time{}; })) return true;
  wake(workers().front(), now);  // It will look again.
  return false;
}

bool ThreadCrew::has_spare_cores(Time now) {
  if (size() != 1 && now >= counts_again_at_) {
    counts_again_at_ = now + kCountPeriod;
    // The ranks of a full machine sometimes sleep all at once, so one count is not believed against the one before.
    const bool had_room = std::exchange(counted_room_, machine_has_room());
    machine_has_room_ = had_room && counted_room_;
  }
  return machine_has_room_ && has_idle_cores(now);
}

void ThreadCrew::call(Work& work, std::size_t wanted, Time now) {
  if (std::ranges::none_of(works_, [&](const auto& each) { return each.load(std::memory_order_relaxed) == &work; }))
    works_[next_entry_++ % works_.size()] = &work;
  if (working() >= wanted) return;
  for (Worker& worker : workers()) {
    if (wake(worker, now) && --wanted == 0) return;
  }
}

bool ThreadCrew::wake(Worker& worker, Time now) {
  if (const State state = worker.state; state != State::asleep) return state == State::awake;
  if (now < worker.rests_until.load()) return false;
  if (!worker.thread.joinable()) {
    const Uncancelable uncancelable;
    try {
      worker.thread = start_library_thread("sennit-lane", [this, &worker] { serve(worker); });
    } catch (const std::exception&) {
      worker.rests_until = now + kLongestRest;
      return false;
    }
  }
  worker.state = State::awake;
  worker.state.notify_one();
  return true;
}

void ThreadCrew::dismiss(Work& work) {
  for (std::atomic<Work*>& entry : works_) {
    if (entry == &work) entry = nullptr;
  }
  await([&] { return std::ranges::none_of(workers(), [&](const Worker& each) { return each.inside == &work; }); });
}

void ThreadCrew::lend_core() {
  bool lends = false;
  for (Worker& worker : workers()) {
    if (worker.inside == nullptr || is_running(worker.thread)) continue;
    const pthread_t thread = worker.thread.native_handle();
    const int core = sched_getcpu();
    if (worker.moves == worker.moves_undone) pthread_getaffinity_np(thread, sizeof worker.own_cores, &worker.own_cores);
    cpu_set_t ours{};
    CPU_SET(core, &ours);
    pthread_setaffinity_np(thread, sizeof ours, &ours);
    ++worker.moves;
    lends = true;
  }
  if (!lends) return;
  const Uncancelable uncancelable;
  std::this_thread::sleep_for(kLongJob);  // To yield would not help a thread of lower priority.
}

void ThreadCrew::await(const std::function<bool()>& done) {
  for (Time since = now(); !done(); relax()) {
    if (now() - since < kLongJob) continue;
    lend_core();
    since = now();
  }
}

void ThreadCrew::linger(const std::function<bool()>& done) {
  for (const Time end = now() + kTwoJobs; working() != 0 && !done() && now() < end;) relax();
}

void ThreadCrew::disband() {
  const Uncancelable uncancelable;
  for (Worker& worker : workers()) {
    worker.state = State::ending;
    worker.state.notify_one();
    worker.rests_until = kNever;
  }
  await([&] { return std::ranges::all_of(workers(), [](const Worker& each) { return each.inside == nullptr; }); });
  for (Worker& worker : workers()) {
    if (worker.thread.joinable()) worker.thread.join();
    worker.rests_until = kNever;
  }
  most_lanes_ = 1;
}

void ThreadCrew::serve(Worker& worker) {
  const sched_param priority{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &priority);
  for (;;) {
    worker.state.wait(State::asleep);
    go_home(worker);
    if (!work_shift(worker)) {
      worker.rest = std::clamp(2 * worker.rest, kShortestRest, kLongestRest);
      worker.rests_until = now() + worker.rest;
    }
    if (State awake = State::awake; !worker.state.compare_exchange_strong(awake, State::asleep)) return;
  }
}

bool ThreadCrew::go_home(Worker& worker) {
  const std::uint32_t moves = worker.moves;
  if (moves == worker.moves_undone) return false;
  sched_setaffinity(0, sizeof worker.own_cores, &worker.own_cores);
  worker.moves_undone = moves;
  return true;
}

bool ThreadCrew::work_shift(Worker& worker) {
  CoreWatch core(now());
  if (worker.state == State::ending || core.is_wanted()) return false;
  worker.rests_until = Time{};
  ++working_;
  bool has_core = true;
  Duration idled{};
  // An exit from a signal handler tells nobody before it frees the application's buffers.
  for (Time time = now(); has_core && idled < kLongestIdling && worker.state == State::awake && !exit_has_begun;) {
    const bool worked = step_all(worker, time);
    if (!worked) relax();
    const Time began = std::exchange(time, now());
    idled = worked ? std::max(idled - (time - began), Duration::zero()) : idled + (time - began);
    has_core = !go_home(worker);
    if (has_core && time - core.asked_at() >= kOfferPeriod) {
      has_core = !core.is_wanted();
      if (has_core) worker.rest -= worker.rest / 8;
      time = core.asked_at();
    }
  }
  --working_;
  // The caller may just have left a job to us. From now on it sees that it must do them itself.
  if (has_core && worker.state == State::awake && !exit_has_begun) step_all(worker, now());
  return has_core;
}

bool ThreadCrew::step_all(Worker& worker, Time time) {
  const auto lane = static_cast<std::size_t>(&worker - workers_.get()) + 1;
  bool worked = false;
  for (const std::atomic<Work*>& entry : works_) {
    Work* work = entry.load(std::memory_order_relaxed);
    if (work == nullptr) continue;
    // Either `dismiss` sees this store, or the load after it sees the dismissal.
    worker.inside = work;
    // A job for which there is no memory is a lost packet.
    if (entry == work) try_allocating([&] { worked |= work->step(lane, worked ? now() : time); });
    worker.inside.store(nullptr, std::memory_order_release);
  }
  return worked;
}

}  // namespace sennit::lanes
