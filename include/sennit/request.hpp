// Requests: a handle for each operation, as in MPI. They are an alternative to the completion queue, and one endpoint
// may use both. An operation that was posted with a request never shows in a queue, and the others pay nothing for
// this.
#pragma once

#include <coroutine>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "sennit/completion.hpp"
#include "sennit/fabric.hpp"
#include "sennit/time.hpp"

namespace sennit {

namespace fabric {
class RequestState;
struct Suspension;
}  // namespace fabric

/// One operation, from one of the `async_` calls of `Endpoint`. If the call was refused, the request has ended already,
/// and the refusal is its status. Every way of waiting makes progress on the request's domain.
///
/// Destroying or overwriting a pending request cancels it if it is an unmatched receive, and otherwise waits until it
/// ends. So a buffer that is declared before its request is safe on every way out of the scope.
class SENNIT_API Request {
 public:
  class Awaiter;

  /// A request for nothing, which has succeeded. It serves as a placeholder in a list.
  Request() = default;
  Request(Request&&) noexcept = default;
  Request& operator=(Request&& other) noexcept;
  ~Request();

  /// Whether the operation has ended. Never blocks.
  bool test();
  /// Waits until the operation ends, and returns its completion; later calls return the same. If the time runs out,
  /// the status is `timed_out` and the operation goes on.
  Completion wait(Duration timeout = kForever);
  /// Ends a receive that has not matched as `canceled`, and returns whether it did.
  bool cancel();
  /// Lets the operation go on without a handle. Nobody learns how it ends, and its buffer must last until then.
  void detach() { state_.reset(); }

  /// In a coroutine of any type, `co_await request` gives the completion. See `resume_coroutines`.
  Awaiter operator co_await() const;

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::RequestState> state_;
};

/// Waits until every request has ended, even after one has failed. Returns the completion of the first in the list that
/// failed or timed out, or else a success.
[[nodiscard]] SENNIT_API Completion wait_all(std::span<Request> requests, Duration timeout = kForever);

/// Waits until one of the requests has ended, and returns its index; `wait` then gives its completion at once. Each
/// request is returned only once. Returns nothing if the time runs out, or if no request is left to return.
SENNIT_API std::optional<std::size_t> wait_any(std::span<Request> requests, Duration timeout = kForever);

/// Waits until a request that a coroutine of the calling thread awaits has ended, and resumes those coroutines here.
/// The library never resumes a coroutine anywhere else. Returns how many it resumed: 0 if the time ran out, or if the
/// thread has none that awaits a request. `Task::get` calls this in a loop.
SENNIT_API std::size_t resume_coroutines(Duration timeout = kForever);

class SENNIT_API Request::Awaiter {
 public:
  explicit Awaiter(std::shared_ptr<fabric::RequestState> state) : state_(std::move(state)) {}

  bool await_ready() const;
  bool await_suspend(std::coroutine_handle<> coroutine);
  Completion await_resume() const;

 private:
  std::shared_ptr<fabric::RequestState> state_;
  std::shared_ptr<fabric::Suspension> suspension_;
};

/// Gives an operation of your own a `Request`, like MPI's generalized requests. If it is destroyed before `complete`,
/// the request ends as `canceled`.
class SENNIT_API RequestPromise {
 public:
  /// If `advance` is given, `test` and `wait` call it in place of making progress on the domain, so that the waiting
  /// thread itself can step the operation. It may block for the given time, and may return sooner. The other ways of
  /// waiting do not call it, so the operation must also end without it.
  explicit RequestPromise(Domain& domain, std::function<void(Duration timeout)> advance = {});
  RequestPromise(RequestPromise&&) noexcept = default;
  RequestPromise& operator=(RequestPromise&&) = delete;
  ~RequestPromise();

  [[nodiscard]] Request request() const;
  /// Ends the request, from any thread. Only the first call counts.
  void complete(const Completion& completion);

 private:
  std::shared_ptr<fabric::RequestState> state_;
};

}  // namespace sennit
