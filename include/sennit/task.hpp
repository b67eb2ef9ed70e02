// A small coroutine type, for programs that have none of their own. Requests can be awaited from any other as well.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "sennit/request.hpp"

namespace sennit {

namespace detail {

template <class T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

/// A coroutine that starts when it is called and runs on that thread. Several run concurrently simply by being started
/// before any is awaited. Take the result once, by `co_await` in another coroutine or by `get` outside. Destroying an
/// unfinished task destroys its frame, and with it the requests there.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<T> {
    struct ResumeContinuation : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    ResumeContinuation final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool done() const { return coroutine_.done(); }

  /// Runs this thread's coroutines until this one has ended. Returns its result, or throws its exception.
  T get() {
    while (!done()) {
      if (resume_coroutines() == 0) throw Error(Errc::invalid_argument, "the task awaits no request on this thread");
    }
    return result_of(coroutine_.promise());
  }

  auto operator co_await() { return Awaiter{coroutine_}; }

 private:
  struct Awaiter {
    // The awaiting coroutine may be destroyed first, and must then not be resumed.
    ~Awaiter() { awaited.promise().continuation = std::noop_coroutine(); }
    bool await_ready() const { return awaited.done(); }
    void await_suspend(std::coroutine_handle<> awaiting) { awaited.promise().continuation = awaiting; }
    T await_resume() { return result_of(awaited.promise()); }

    std::coroutine_handle<promise_type> awaited;
  };

  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  static T result_of(promise_type& promise) {
    if (promise.exception) std::rethrow_exception(promise.exception);
    return promise.take();
  }

  std::coroutine_handle<promise_type> coroutine_;
};

}  // namespace sennit
