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
  std::size_t suspended = 0;  ///< Ready or not.
};

/// Everything but `ended` needs the domain's lock.
class RequestState : public InDomain {
 public:
  using InDomain::InDomain;

  /// Never dereferenced.
  static Counter* marker() {
    static constinit void* reserved = nullptr;
    return reinterpret_cast<Counter*>(&reserved);
  }

  /// Once this is true, `completion` no longer changes and may be read without the lock.
  bool ended() const { return ended_.load(std::memory_order_acquire); }
  /// Ends the request, with the application's context in place of that of `result`. This may destroy the state.
  void finish(const Completion& result);

  /// Until the request ends: the operation, peer, tag and context that it was posted with.
  Completion completion;
  Counter* counter = nullptr;             ///< The application's.
  std::weak_ptr<EndpointState> receiver;  ///< Set if the request can be canceled there.
  std::shared_ptr<RequestState> self;
  std::function<void(Duration)> advance;  ///< Of a promise. It never changes, and is called without the lock.
  SuspensionList awaiting;
  bool returned_by_wait_any = false;

 private:
  std::atomic<bool> ended_ = false;
};

/// One thread can wait in only one domain at a time. While it waits for several, it visits each for this long.
inline constexpr Duration kTimeSliceOfDomain = std::chrono::microseconds(200);

inline Request make_request(std::shared_ptr<RequestState> state) {
  Request request;
  Access::state_to_set(request) = std::move(state);
  return request;
}

}  // namespace sennit::fabric
