// Takes an endpoint's completions off its queue, and wakes the threads and tasks that wait for them.
//
// Any thread may take completions, its own or not, but only one at a time, so they are recorded in the queue's order.
// The GIL guards all state here and in `Receives`. Python code could give the GIL up, or start the collector, so none
// runs while that state changes: references to Python objects go to `let_go`, and are dropped only afterwards.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "alarm.hpp"
#include "buffer.hpp"
#include "interruptible.hpp"
#include "sennit/completion.hpp"
#include "sennit/counter.hpp"

namespace sennit::python {

class EndpointHandle;

/// Null for `None`.
Counter* counter_from(py::handle counter);

/// An operation that the library may have accepted. Its address is its context.
struct PendingOperation {
  PendingOperation() = default;
  PendingOperation(const PendingOperation&) = delete;
  virtual ~PendingOperation() = default;
  /// Called once `completion` is set. It must run no Python code.
  virtual void ended(EndpointHandle& owner);

  std::shared_ptr<Buffer> buffer;  ///< Held until the completion, as the counter is, even if Python drops the request.
  py::object counter;
  std::optional<Completion> completion;
};

class Requests {
 public:
  using Handle = std::shared_ptr<PendingOperation>;
  /// What a sleeping task waits for: the address of its operation, or of the unread writes.
  using Topic = const void*;

  explicit Requests(EndpointHandle& owner) : owner_(owner) {}

  /// Call before posting. Throws `Error` from a job's first `recover` until one has succeeded. Now and then it takes
  /// completions, or a program that waits for no request would keep every buffer.
  void prepare_to_post();
  /// From here on the operation is kept alive until its completion, or until `forget`.
  void expect(const Handle& operation) { pending_.emplace(operation.get(), operation); }
  /// Call when the library has refused or withdrawn the operation.
  void forget(PendingOperation& operation) { let_go(std::move(pending_.extract(&operation).mapped())); }

  /// Takes completions until `over()`. Returns false on timeout. A signal's handler, such as Ctrl-C's, may throw.
  template <class Over>
  bool wait(Duration timeout, Over over) {
    return over() || interruptibly(timeout, [&](Duration slice) {
             take_or_follow(slice);
             return over();
           });
  }
  /// Waits for the thread that is taking completions, or else takes those that come.
  void take_or_follow(Duration timeout);
  /// Records the completions that have come, unless another thread is taking them. Returns whether it did.
  bool collect();
  /// As `collect`, and leaves the queue ready for an event loop's sleep.
  void drain();
  /// Returns once all completions that have come so far are recorded, by whichever thread, or `recover` has taken over.
  void catch_up();
  /// As `catch_up`, but it does not poll an empty queue, which the library would take for a wait of the program's.
  void catch_up_if_behind();
  /// As `catch_up`, but it keeps the GIL and runs no Python code. Call it only for a request of the present epoch.
  void record_now();

  /// Makes the alarm ring at the topic's next `wake`.
  void subscribe(Topic topic, std::shared_ptr<Alarm> alarm, Alarm::Token token);
  void unsubscribe(Topic topic, Alarm::Token token);
  void wake(Topic topic);
  void wake_all();

  void let_go(std::shared_ptr<void> reference) { garbage_.push_back(std::move(reference)); }
  /// Drops what was given to `let_go`. This may run any Python code.
  void release_garbage();

  /// The completions of remote writes with immediate data that no `next_write` has given to the program yet.
  std::deque<Completion>& writes() { return writes_; }
  /// A wait has taken a write, and gives it back if it is interrupted. So other threads take none meanwhile, for up to
  /// the peer timeout.
  struct WriteOffer {
    std::thread::id thread = std::this_thread::get_id();
    Time since = std::chrono::steady_clock::now();
  };
  std::weak_ptr<WriteOffer> write_offer;

  /// How often `end_epoch` has been called. A request of an earlier epoch never touches the endpoint.
  std::uint32_t epoch() const { return epoch_; }
  /// Call once the job is revoked, and `catch_up` has returned or no other thread can take completions.
  void end_epoch();
  /// The error of the latest revocation.
  Status revocation() const { return revocation_; }

 private:
  static constexpr std::size_t kBatch = 16;

  struct Sleeper {
    std::shared_ptr<Alarm> alarm;
    Alarm::Token token;
  };

  bool may_take() const;
  /// Returns whether the queue is known to be empty now.
  bool take(Duration timeout, std::size_t most = kBatch);
  void follow(Duration timeout);
  void record_batch();
  void record(Completion& completion);
  void wake_threads();

  EndpointHandle& owner_;
  std::unordered_map<const void*, Handle> pending_;
  std::size_t collect_at_ = 0;  ///< The size of `pending_` at which a posting call takes completions.
  std::deque<Completion> writes_;
  std::multimap<Topic, Sleeper> sleepers_;
  std::vector<std::shared_ptr<void>> garbage_;
  std::uint32_t epoch_ = 0;
  Status revocation_ = Errc::revoked;

  std::array<Completion, kBatch> batch_;
  std::size_t unrecorded_ = 0;  ///< How many completions are in `batch_`.
  std::mutex batch_mutex_;      ///< Held by the thread that is filling `batch_`, and never while it waits for the GIL.

  bool taking_ = false;                ///< One thread sleeps in the queue. The others sleep until `turn_` changes.
  std::uint64_t takes_ = 0;            ///< How many batches have been asked for.
  std::uint64_t emptied_by_take_ = 0;  ///< The number of the latest that left the queue empty.
  std::uint64_t turn_ = 0;
  std::mutex turn_mutex_;
  std::condition_variable turn_changed_;
};

}  // namespace sennit::python
