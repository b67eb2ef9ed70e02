// Drives the engine in a real job, for any number of threads.
//
// A thread that waits for a call takes completions from the queue and steps the engine itself, so a blocking call
// involves no other thread. If several wait, one does that for all. When none does, a thread of the runtime's own takes
// over: it advances requests while the application computes, and passes on notices of failure. It sleeps on a counter
// that only those transfers touch, so it costs blocking calls nothing.
//
// A reduction's own operation is the application's code. It may take the application's locks or, as a garbage collector
// does, destroy groups. So it is never run, copied or destroyed under the mutex: the engine only refers to it. The
// same goes for what it throws.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "base/at_exit.hpp"
#include "base/fork.hpp"
#include "base/milestones.hpp"
#include "job/collectives/endpoint_channel.hpp"
#include "job/collectives/engine.hpp"
#include "sennit/group.hpp"

namespace sennit::collectives {

class Runtime : public std::enable_shared_from_this<Runtime> {
 public:
  /// What the runtime works with, all of which must last until `close`. The endpoint reports to the queue, and the
  /// runtime is the queue's only reader.
  struct Resources {
    Domain& domain;
    Endpoint& endpoint;
    AddressVector& peers;
    CompletionQueue& queue;
    /// Takes the completions of what others posted on the endpoint, with tags that are not `is_collective`.
    std::function<void(const Completion&)> other_completions;
    Detector detector = Detector::watchdog;
    /// If set, it is told of those calls of groups with `job_size` members which wait for all of them.
    std::shared_ptr<Milestones> milestones{};
    std::size_t job_size = 0;
  };

  explicit Runtime(Resources resources);
  ~Runtime();

  /// Makes a group, without sending anything. `job_ranks` are the members' ranks in the job, if those
  /// differ from their indices. Every member gives the same.
  Group make_group(Context context, std::shared_ptr<const Layout> layout, Rank rank, std::vector<int> job_ranks = {});
  Group make_group(Context context, std::vector<Address> members, Rank rank, std::vector<int> job_ranks = {}) {
    return make_group(context, std::make_shared<const Layout>(std::move(members)), rank, std::move(job_ranks));
  }
  /// Closes the endpoint, once its last messages are delivered. All pending and later calls fail. Calls fail likewise
  /// if somebody else closes the endpoint, which any thread may do at any time.
  void close();
  /// Whether no group has a call under way.
  bool idle();
  /// As `close`, but it destroys nothing of the application's, whose interpreter or static objects may be gone.
  void close_at_exit();

  /// Runs a collective, and returns once it is done. If `on_wait` throws, the group is aborted, and the exception is
  /// passed on once the call is done.
  std::shared_ptr<Call> run(Communicator& group, const Collective& collective, CallOptions options,
                            const OnWait& on_wait);
  Request start(Communicator& group, const Collective& collective);
  void flush(const OnWait& on_wait);
  void abort(Communicator& group, Errc code = Errc::canceled);
  /// Aborts a group that this rank leaves for good. The others get `peer_closed`, as if its job had ended first.
  static void leave(const Group& group);
  /// Splits all members off into a new group. If the call is aborted, so is that: the others may have it already.
  static Group duplicate(Group& group, const OnWait& on_wait);
  void fail(Communicator& group, const Failure& failure);
  void fail_groups_of_restarted(const std::set<Address>& members);
  void give_up_all(Errc code, Failure::Cause cause);
  /// As `Engine::set_alarm`. `ring` may run on any thread, and must not call the runtime.
  void set_alarm(std::vector<Context> groups, std::function<void()> ring);
  /// Call once the endpoint's epoch has ended. On return no call touches its arrays, unless a custom operation made
  /// this call and so is still running.
  void revoke_calls(Status revocation);
  /// Fails every group, by closing the endpoint. It is for a rank that lacks the memory to fail just one.
  void break_down();
  /// Why the group has failed, and what this rank threw if that is the cause.
  std::pair<std::optional<Failure>, std::exception_ptr> failure_of(const Communicator& group);
  void remove(Communicator& group);
  /// Sends a group's later calls to another. The one that had them before goes when its last caller has left it.
  void set_successor(Group& group, std::shared_ptr<const Group> successor);
  std::shared_ptr<const GroupState> successor_of(const GroupState& group);

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Exceptions = std::list<std::shared_ptr<const std::exception_ptr>>;

  /// Takes the lock for a call of the application's. Throws `Error` in a forked child.
  Lock enter();
  std::shared_ptr<Call> start_call(Communicator& group, const Collective& collective, CallOptions options);
  /// Call before `start_call`. Returns nothing unless the call is a milestone.
  std::optional<Milestone> enter_milestone(const Communicator& group, const Collective& collective) const;
  void wait_interruptibly(Lock& lock, Communicator& group, Call& call, const OnWait& on_wait);
  /// As `advance`, for a thread that waits for this call. It releases the call if that is due.
  void advance_call(Lock& lock, Communicator& group, Call& call, Duration timeout);
  /// Whether a held call must wait longer for the last messages of the calls before it.
  bool awaits_loose_sends();
  /// Waits for some completions and acts on them, or waits for the thread that is doing so. Once the endpoint has
  /// closed, the queue may go at any time: `close` takes its last completions, and others only wait for computations.
  void advance(Lock& lock, Duration timeout);
  /// Sleeps until the thread that drives has left the queue, or has news for those who wait.
  void follow(Lock& lock, Duration timeout);
  void dispatch(Lock& lock, std::span<const Completion> completions);
  /// Lets the engine look at its calls, if that is due. Returns for how long the caller may then sleep.
  Duration look_if_due();
  /// Has the background thread take the looks, for a caller that may not be there to.
  void hand_looks_over();
  /// Stops the calls whose arrays an exit has taken away.
  void disown(AddressRange gone);
  void forget_transfers();
  void run_computations(Lock& lock);
  /// Returns what stands for its exception, if any, and leaves the exception itself in `thrown`.
  static std::exception_ptr compute(const Computation& computation, Exceptions& thrown);
  void destroy_ended_operations(Lock& lock);
  void drain_queue(Lock& lock);
  void wake_waiters();
  void run_background();

  const OwningProcess owner_;
  Resources resources_;
  Counter background_counter_, stop_;
  EndpointChannel channel_;

  std::mutex mutex_;
  std::condition_variable driver_left_;
  bool driving_ = false;      ///< Whether a thread is waiting on the completion queue, without the mutex.
  std::uint64_t drives_ = 0;  ///< How often a thread has begun to do that.
  std::size_t followers_ = 0;
  Computations computations_;
  /// Our copies of the custom operations of nonblocking calls: those in use, and those to be destroyed outside the
  /// mutex.
  std::list<Reduction::Combine> operations_, ended_operations_;
  Exceptions exceptions_;  ///< What operations have thrown, each until nothing else refers to it.
  std::optional<std::thread::id>
      computing_;  ///< The thread that is running the queued computations, without the mutex.
  bool closed_ = false;
  bool exiting_ = false;  ///< Whether the process is exiting, so that the application's objects must be left alone.
  bool has_lost_completions_ = false;  ///< Whether the queue has dropped one. All that come later are ignored.
  /// Whether the background thread checks each second for buffered sends that have failed.
  bool checking_sends_ = false;
  bool background_takes_looks_ = false;  ///< Whether that thread will wake in time for the engine's next look.
  std::optional<Time> held_since_;       ///< Since when `awaits_loose_sends` has held the present call.
  Time next_look_{};                     ///< The engine gets no look before this.
  std::array<Completion, 32> completions_;

  /// It posts receives into itself as it is made, so no member that can throw comes after it.
  Engine engine_{channel_, resources_.detector};
  std::jthread background_;
  std::optional<AtExit> at_exit_;
};

/// What a `Group` holds.
struct GroupState {
  GroupState(std::shared_ptr<Runtime> owner, Communicator& group, std::vector<int> ranks)
      : runtime(std::move(owner)), communicator(group), job_ranks(std::move(ranks)) {}
  ~GroupState() { runtime->remove(communicator); }

  int job_rank(Rank member) const { return job_ranks.empty() ? static_cast<int>(member) : job_ranks.at(member); }
  /// Runs a collective and returns its sequence number, or throws why it failed.
  Sequence run(const Collective& collective, CallOptions options = {}, const OnWait& on_wait = {}) const;
  /// A group of some members, this rank among them. The two numbers tell it from every other part.
  Group part(const std::vector<Rank>& members, Sequence sequence, std::uint64_t label,
             std::span<const int> machines = {}) const;
  [[noreturn]] void raise(const Failure& failure, const std::exception_ptr& own_exception) const;

  std::shared_ptr<Runtime> runtime;
  Communicator& communicator;
  std::vector<int> job_ranks;
  /// The group of the same ranks that takes this one's calls, if any. It is guarded by the runtime's mutex.
  std::shared_ptr<const Group> successor;
  std::atomic<bool> has_successor = false;  ///< It spares all other groups the mutex and the counting of references.
};

}  // namespace sennit::collectives
