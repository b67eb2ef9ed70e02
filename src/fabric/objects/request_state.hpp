// How a completion finds its request. Messaging knows nothing of requests: the operation is posted with its state as
// the context and with a reserved counter, `RequestState::marker()`. The code that reports completions tests for a
// counter anyway, so operations without one take no further branch.
//
// Invariant: a state owns itself from the post until `finish`, so a completion never finds it gone.
#pragma once

#include <atomic>
#include <coroutine>
#include <memory>

#include "base/intrusive_list.hpp"
#include "fabric/objects/domain_state.hpp"
#include "sennit/request.hpp"

namespace sennit::fabric {

class EndpointState;
class ResumeQueue;

/// A coroutine that awaits a request. It is listed at the request until that ends, and then in its thread's queue.
struct Suspension {
  Suspension(std::coroutine_handle<> awaiting, RequestState& awaited, std::shared_ptr<ResumeQueue> own_queue)
      : coroutine(awaiting), request(awaited), queue(std::move(own_queue)) {}
  ~Suspension();

  ListHook<Suspension> hook;
  const std::coroutine_handle<> coroutine;
  RequestState& request;
  const std::shared_ptr<ResumeQueue> queue;
};

using SuspensionList = IntrusiveList<Suspension, &Suspension::hook>;

/// The coroutines of one thread that await requests of one domain. Its users hold the domain's lock.
class ResumeQueue : public InDomain {
 public:
  using InDomain::InDomain;

  SuspensionList ready;
  WaitQueue waiters;  ///< Told when `ready` grows.
  /// How many of the thread's coroutines are suspended on this domain's requests, including those in `ready`.
  std::size_t suspended = 0;
};

/// The state behind a `Request`. Everything but `ended` and `result` needs the domain's lock.
class RequestState : public InDomain {
 public:
  using InDomain::InDomain;

  /// The pseudo-counter that marks an operation as posted for a `Request`. It is only compared, never dereferenced.
  static Counter* marker() {
    static constinit void* reserved = nullptr;
    return reinterpret_cast<Counter*>(&reserved);
  }

  /// Whether the request has completed. Once it has, `completion` no longer changes and may be read without the lock.
  bool ended() const { return ended_.load(std::memory_order_acquire); }
  /// The completion of a request that has ended, for the application to see. Call it without the lock.
  Completion result() { return domain().freed_numbers.any() && !inherited() ? renamed() : completion; }
  /// Ends the request, with the application's context in place of that of `result`. This may destroy the state.
  void finish(const Completion& result);

  /// The request's result. Until it ends, this holds the operation, peer, tag and context that it was posted with.
  Completion completion;
  ResultOrigin origin;
  /// The counter that the application passed with the operation, if any. It counts the request when that ends.
  Counter* counter = nullptr;
  /// The endpoint on which the request was posted, if it is a receive and so can be canceled.
  std::weak_ptr<EndpointState> receiver;
  std::shared_ptr<RequestState> self;
  /// For a request made by a promise, the function that a waiter calls, without the lock, to make progress. It never
  /// changes.
  std::function<void(Duration)> advance;
  SuspensionList awaiting;
  WaitQueue waiters;  ///< Told when the request ends.
  bool returned_by_wait_any = false;
  bool concerns_team = true;  ///< See `Reporter::concerns_team`. It no longer changes once the request has ended.

 private:
  [[gnu::cold]] Completion renamed() const;

  std::atomic<bool> ended_ = false;
};

/// How long a thread that waits for requests of several domains waits in each before it turns to the next.
inline constexpr Duration kTimeSliceOfDomain = std::chrono::microseconds(200);

inline Request make_request(std::shared_ptr<RequestState> state) {
  Request request;
  Access::state_to_set(request) = std::move(state);
  return request;
}

}  // namespace sennit::fabric
