// A domain's workers, as threads that start when they are first called.
//
// A worker never preempts anybody (`SCHED_BATCH`). It stays awake while it has jobs for half of the time, and while
// nobody else wants its core. One that finds its core wanted rests, for twice as long each time.
//
// A worker can lose its core in the midst of copying from or to the application's buffer. The caller must wait for
// that copy before the operation may end. So it moves the worker to its own core and sleeps, much as a lock with
// priority inheritance would. The wait is then no longer than if the caller had made the copy itself.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <memory>
#include <span>
#include <thread>

#include "lanes/crew.hpp"

namespace sennit::lanes {

class ThreadCrew final : public Crew {
 public:
  explicit ThreadCrew(std::size_t most_lanes) : most_lanes_(most_lanes) {}
  ~ThreadCrew() override { disband(); }

  std::size_t size() override;
  bool has_idle_cores(Time now) override;
  bool has_spare_cores(Time now) override;
  std::size_t working() const override { return working_; }
  void call(Work& work, std::size_t wanted, Time now) override;
  void dismiss(Work& work) override;
  void lend_core() override;
  void await(const std::function<bool()>& done) override;
  void linger(const std::function<bool()>& done) override;
  Time time(Time pass) const override;
  /// Ends the workers for good. The caller does all jobs from then on.
  void disband();

 private:
  enum class State : int { asleep, awake, ending };

  struct alignas(kApart) Worker {
    std::atomic<State> state = State::asleep;
    /// Until when the worker must not be woken. It is 0 if the worker had a core to itself when it last looked.
    std::atomic<Time> rests_until{};
    /// How often the caller has moved the worker to its own core, and how many of those moves the worker has undone.
    std::atomic<std::uint32_t> moves = 0, moves_undone = 0;
    cpu_set_t own_cores{};  ///< The worker's affinity before those moves.
    std::jthread thread;
    alignas(kApart) std::atomic<Work*> inside = nullptr;  ///< The work whose `step` the worker may be in.
    Duration rest{};  ///< The length of the worker's last rest. It shrinks while the worker has a core to itself.
  };

  std::span<Worker> workers() const { return {workers_.get(), size_ != 0 ? size_ - 1 : 0}; }
  /// Returns false if the worker rests, or cannot be started.
  bool wake(Worker& worker, Time now);
  void serve(Worker& worker);
  /// Works until there is too little to do. Returns false if the core was wanted before that.
  bool work_shift(Worker& worker);
  bool step_all(Worker& worker, Time now);
  /// Gives a worker that was moved its own cores back. Returns whether it had been moved.
  static bool go_home(Worker& worker);

  std::size_t most_lanes_;
  std::size_t size_ = 0;  ///< It is 0 until it is first asked for.
  std::unique_ptr<Worker[]> workers_;
  std::size_t next_entry_ = 0;  ///< The entry of `works_` that the next new work replaces.
  Time counts_again_at_{};      ///< When `machine_has_room_` is out of date.
  bool machine_has_room_ = false;
  bool counted_room_ = true;  ///< What the last count alone showed.
  alignas(kApart) std::array<std::atomic<Work*>, 12> works_{};
  std::atomic<std::size_t> working_ = 0;
};

}  // namespace sennit::lanes
