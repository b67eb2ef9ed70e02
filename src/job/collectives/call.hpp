// One rank's part in one collective call. The algorithm is a tree of coroutines (`Task`), which post transfers in
// batches and suspend until a batch has ended. Completions resume them, so nothing here blocks or needs a thread.
//
// Invariant: once a call has stopped, none of its coroutines is resumed, and it is not done until its last transfer has
// ended. So neither the caller's buffers nor scratch memory are given back while the messaging layer may touch them.
#pragma once

#include <bitset>
#include <coroutine>
#include <deque>
#include <exception>
#include <utility>

#include "job/collectives/arguments.hpp"
#include "job/collectives/exchange_role.hpp"
#include "job/collectives/failure.hpp"
#include "job/collectives/layout.hpp"
#include "job/collectives/pending_transfers.hpp"
#include "job/collectives/post_queue.hpp"
#include "job/collectives/scratch.hpp"

namespace sennit::collectives {

class Call;
class Communicator;
class OneMachine;

/// Work that a call waits for as for a transfer. `run` touches only the call's buffers, so it needs no lock.
struct Computation {
  Call* call;
  std::uint32_t batch;
  std::function<void()> run;
};
using Computations = std::deque<Computation>;

struct CallOptions {
  /// Whether the caller goes on without waiting for the call, so that its completions must wake the driver.
  bool background = false;
  /// Whether the call ends only once all of its messages are known to be delivered, so that the process may then exit
  /// in any way. So it begins only once the group's earlier calls have ended here: they may still need that process.
  bool confirmed = false;
  bool held = false;  ///< Whether it may begin only after `Engine::release`.
  /// If not null, a reduction's custom operation is not run at once but is added to this queue, for the driver to run.
  Computations* deferred = nullptr;
  std::function<void(const Call&)> on_done{};  ///< Called when the call is done. It must not call the engine.
};

/// A coroutine of an algorithm. Its first parameter is the call. It starts at once and runs beside its caller, who must
/// await it before destroying it.
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  Task() = default;  ///< Makes a task that has nothing to do: awaiting it returns at once.
  explicit Task(Handle handle) : handle_(handle) {}
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool done() const { return handle_ && handle_.done(); }

  /// What `co_await` uses for a task. It holds a plain handle, because g++ 12 copies whatever is awaited.
  struct Awaiter {
    Handle task;

    bool await_ready() const;
    void await_suspend(std::coroutine_handle<> waiter) const;
    void await_resume() const {}
  };
  Awaiter operator co_await() const { return {handle_}; }

 private:
  Handle handle_;
};

class Call final : public Listener {
 public:
  Call(Communicator& communicator, Sequence sequence, Arguments arguments, CallOptions options);

  // For the caller.

  bool done() const { return done_; }
  /// Why the call failed, if it did. Final once it is done.
  const std::optional<Failure>& failure() const { return failure_; }
  /// What this rank's own arguments, operation or allocator threw, if that is why the call failed.
  const std::exception_ptr& exception() const { return exception_; }

  // For the communicator.

  static Rank peer_of(const Completion& completion);
  Sequence sequence() const { return sequence_; }
  bool confirmed() const { return options_.confirmed; }
  bool held() const { return options_.held; }
  void release() { options_.held = false; }
  bool begun() const { return begun_; }
  void begin();
  const PendingTransfers& transfers() const { return transfers_; }
  /// Stops the call, and cancels its unmatched receives. Its other transfers end when their peers learn of the failure.
  /// A call that has its result, and waits only to hear that its messages were delivered, goes on and succeeds.
  void abort(const Failure& failure);
  /// Whether the ranks have been found to agree about this call.
  bool agreed() const { return agreed_ || ((done_ || task_.done()) && !stopped()); }
  /// Call once the ranks agree about all earlier calls. Until then this one may have met another call of the same
  /// signature, and so does not succeed.
  void allow_success() { may_succeed_ = true; }
  /// Marks the call as done, if its algorithm has finished or failed and no transfer is left.
  void finish_if_idle();
  /// Destroys the coroutines of a call that will never end, because its engine is going.
  void abandon() { task_ = {}; }
  /// Stops waiting for the call's transfers, which have all ended unreported. The call must be aborted next.
  void forget_transfers();

  // For the algorithms.

  const Arguments& arguments() const { return arguments_; }
  const Layout& layout() const;
  Rank rank() const;
  const ExchangeRole& exchange_role() const;
  OneMachine& one_machine() const;
  const Channel& channel() const;
  /// See `OneMachine::count`.
  std::uint64_t number_for_slots() const { return number_for_slots_; }
  /// Whether the caller waits for this call, needs no proof of delivery, and has finished all earlier calls.
  bool may_spin() const;
  /// Call when the signatures have been compared, if the data may take longer.
  void note_agreement() { agreed_ = true; }
  /// Says whether the sends that are now posted on the lane are followed by those of another segment.
  void set_lane_continues(Lane lane, bool continues) { continuing_lanes_[lane] = continues; }
  bool stopped() const { return failure_.has_value(); }
  /// Stops the call. The communicator then fails the group.
  void fail(Failure failure);
  void fail_with(std::exception_ptr exception);

  // For the engine.

  /// Call when one of the call's deferred computations has run, with what it threw, if anything. This may destroy the
  /// call.
  void computed(std::uint32_t batch, std::exception_ptr exception);

 private:
  friend class Batch;
  friend class Scratch;

  struct BatchState {
    std::uint32_t pending = 0;
    std::uint32_t next_free = 0;
    std::coroutine_handle<> waiter;
  };

  Transfer::Kind kind_of_send(Lane lane, Rank peer, std::size_t size_bytes);
  void post(Transfer::Kind kind, std::uint32_t batch, Lane lane, Rank peer, Bytes bytes);
  void completed(const Completion& completion) override;
  void one_ended(std::uint32_t batch);
  std::optional<Failure> check_send(const Completion& completion, Rank peer);
  std::optional<Failure> check_receive(const Completion& completion, Rank peer, bool expected_size) const;
  Failure failure_of_transfer(Status status, Rank peer) const;

  Communicator& communicator_;
  Sequence sequence_;
  Arguments arguments_;
  CallOptions options_;
  std::uint64_t number_for_slots_;
  bool begun_ = false, aborted_ = false, done_ = false, agreed_ = false, may_succeed_ = false;
  std::size_t pending_ = 0, buffered_bytes_ = 0;
  std::size_t computations_ = 0;  ///< How many of `pending_` are deferred computations, and not transfers.
  PendingTransfers transfers_;
  std::bitset<kLaneBits + 1> continuing_lanes_;
  /// What a confirmed call has sent in the tree exchange. The algorithm goes on while those sends are pending.
  std::vector<std::vector<std::byte>> sent_copies_;
  std::optional<Failure> failure_;
  std::exception_ptr exception_;
  std::vector<BatchState> batches_;
  std::uint32_t first_free_batch_ = 0;
  /// The scratch blocks of coroutines that an exception has unwound, kept until the call's last transfer has ended.
  std::vector<ScratchPool::Block> abandoned_;
  /// How many scratch blocks the call has in use. `abandoned_` always has capacity for them.
  std::size_t scratch_blocks_ = 0;
  Task task_;
};

/// Transfers that are awaited together, with `co_await batch`.
class Batch {
 public:
  Batch(Call& call, Lane lane);
  Batch(const Batch&) = delete;
  ~Batch();

  /// Posts a send on the batch's lane. Both ends know every size, so on a data lane an empty message is left out.
  void send(Rank to, ConstBytes bytes) { send(to, bytes, lane_); }
  void receive(Rank from, Bytes bytes) { receive(from, bytes, lane_); }
  /// Posts a send on another lane than the batch's own.
  void send(Rank to, ConstBytes bytes, Lane lane);
  void receive(Rank from, Bytes bytes, Lane lane);

  /// Runs `work`, which applies the reduction: at once if that is built in, and otherwise perhaps later.
  template <class Work>
  void compute(const Reduction& reduction, Work work) {
    if (reduction.op != ReduceOp::custom || call_.options_.deferred == nullptr) return work();
    call_.options_.deferred->push_back({&call_, index_, std::move(work)});
    ++call_.pending_;
    ++call_.computations_;
    ++state().pending;
  }

  /// What `co_await` uses for a batch. It holds a reference, because g++ 12 copies whatever is awaited.
  struct Awaiter {
    Batch& batch;

    bool await_ready() const { return batch.state().pending == 0 && !batch.call_.stopped(); }
    void await_suspend(std::coroutine_handle<> waiter) const { batch.state().waiter = waiter; }
    void await_resume() const {}
  };
  Awaiter operator co_await() { return {*this}; }

 private:
  Call::BatchState& state() const { return call_.batches_[index_]; }

  Call& call_;
  Lane lane_;
  std::uint32_t index_;
};

/// Uninitialised memory for the length of a scope, within which all transfers that use it must be awaited.
class Scratch {
 public:
  Scratch(Call& call, std::size_t size_bytes);
  Scratch(Scratch&& other) noexcept = default;
  ~Scratch();

  Bytes bytes() const { return {block_.bytes.get(), size_bytes_}; }

 private:
  Call& call_;
  std::size_t size_bytes_;
  ScratchPool::Block block_;
};

struct Task::promise_type {
  struct ResumeCaller {
    bool await_ready() const noexcept { return false; }
    std::coroutine_handle<> await_suspend(Handle self) const noexcept {
      return self.promise().call.stopped() ? std::noop_coroutine() : self.promise().waiter;
    }
    void await_resume() const noexcept {}
  };

  template <class... Others>
  explicit promise_type(Call& owner, const Others&... /*others*/) : call(owner) {}

  Task get_return_object() { return Task(Handle::from_promise(*this)); }
  std::suspend_never initial_suspend() const { return {}; }
  ResumeCaller final_suspend() const noexcept { return {}; }
  void return_void() const {}
  void unhandled_exception() { call.fail_with(std::current_exception()); }

  Call& call;
  std::coroutine_handle<> waiter = std::noop_coroutine();
};

inline bool Task::Awaiter::await_ready() const { return !task || (task.done() && !task.promise().call.stopped()); }
inline void Task::Awaiter::await_suspend(std::coroutine_handle<> waiter) const { task.promise().waiter = waiter; }

}  // namespace sennit::collectives
