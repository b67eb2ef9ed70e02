// What the program is seen to do in a job's domain. A destructor is not told how its process will end, so the job
// needs this in order to tell the other ranks, and the launcher, the truth. docs/internals/exits.md has the rules.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "sennit/status.hpp"

namespace sennit::fabric {

class DomainState;

/// Its methods need the domain's lock, unless they say otherwise.
class ProgramWatch {
 public:
  explicit ProgramWatch(DomainState& domain) : domain_(domain) {}

  /// While one exists, a destructor of ours makes this thread's waits, so they do not show that the program goes on.
  class InDestructor {
   public:
    InDestructor();
    InDestructor(const InDestructor&) = delete;
    InDestructor& operator=(const InDestructor&) = delete;
    ~InDestructor();
  };

  /// Call when a thread waits or polls.
  void note_wait() {
    if (is_watching_.load(std::memory_order_relaxed)) [[unlikely]] {
      take_wait();
    }
  }
  /// The same, for a caller without the lock.
  void lock_and_note_wait();
  /// Makes the next two count from now.
  void watch_for_waits();
  /// Whether a thread of the program has waited or polled in the library.
  bool has_called_wait() const;
  /// The same, but a posted receive counts too, since an event loop sleeps outside the library.
  bool has_waited() const;

  // These begin and end the doubt of `messaging::ClosedKeys`.
  void region_closed();
  void goes_on();
  void leaves();

  // These need no lock.
  /// Call as the program closes the job or its endpoint, which fails the ranks that wait for it.
  void note_closing() const {
    if (listeners_.on_leaving && !knows_of_failure_) listeners_.on_leaving();
  }
  struct Listeners {
    std::function<void()> on_leaving;        ///< For a closing by a program that knows of no failure.
    std::function<void(bool)> on_knowledge;  ///< For each change of `knows_of_failure`.
  };
  /// Call it before the program has the domain.
  void set_listeners(Listeners listeners) { listeners_ = std::move(listeners); }
  /// Call when this thread has got through a collective, or is about to finish. A rank that fails does neither.
  void note_joint_step() {
    if (closer_.load(std::memory_order_relaxed) != std::thread::id()) [[unlikely]] {
      lock_and_go_on();
    }
  }
  /// Call with a status that the program is being given.
  void note_reported(Status status) {
    if (!status.ok() && is_peer_failure(status.code())) [[unlikely]] {
      set_knows_of_failure(true);
      if (status == Errc::revoked) was_told_revoked_ = true;
    }
  }
  /// Whether the program has been given `revoked` since the last call.
  bool take_revocation() { return was_told_revoked_.exchange(false); }
  bool knows_of_failure() const { return knows_of_failure_; }
  void forget_failure() { set_knows_of_failure(false); }

 private:
  [[gnu::noinline]] void take_wait();
  void lock_and_go_on();
  void end_doubt();
  void set_knows_of_failure(bool knows);

  DomainState& domain_;
  Listeners listeners_;
  std::atomic<std::thread::id> closer_;    ///< The thread that last closed a region, until it has gone on.
  bool awaits_wait_ = false;               ///< From `watch_for_waits` until the program's next wait.
  std::atomic<bool> is_watching_ = false;  ///< Whether either of those two may be set.
  std::atomic<bool> knows_of_failure_ = false;
  std::atomic<bool> was_told_revoked_ = false;
};

}  // namespace sennit::fabric
