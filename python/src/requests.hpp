// Joins completions to the Python objects that wait for them. Any thread may take completions off the queue, its own
// or not. Every method is called with the GIL, which guards the state; it is released wherever the library may wait.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "buffer.hpp"
#include "returned_messages.hpp"
#include "sennit/counter.hpp"

namespace sennit::python {

class EndpointHandle;

/// Null for `None`.
Counter* counter_from(py::handle counter);

struct PendingOperation {
  std::optional<Buffer> buffer;  ///< Held until the completion, as the counter is, even if Python drops the request.
  py::object counter;
  std::optional<Completion> completion;
  py::list callbacks;
  std::uint64_t order = 0;
  std::optional<Pattern> pattern;              ///< Of a receive.
  std::optional<ReturnedMessage> replacement;  ///< The receive was canceled in order to be given this.
};

class Requests {
 public:
  using Handle = std::shared_ptr<PendingOperation>;

  explicit Requests(EndpointHandle& owner) : owner_(owner) {}

  /// Calls `post(context, bytes, counter)`, and throws `Error` if that refuses.
  template <class Post>
  Handle start(py::handle memory, Buffer::Access access, py::handle counter, Post post) {
    Handle operation = make(memory, access, counter);
    Counter* const counted = counter_from(counter);
    const Bytes bytes = operation->buffer ? operation->buffer->bytes() : Bytes{};
    track(operation, [&] { return (GilReleased(), post(operation.get(), bytes, counted)); });
    return operation;
  }

  Handle receive(const Pattern& pattern, py::handle buffer, py::handle counter);
  Handle peek(const Pattern& pattern, bool claim);
  /// Discards the message if `buffer` is `None`.
  Handle take_claimed(const Completion& claimed, py::handle buffer);
  /// Ends with the next remote write that carries immediate data.
  Handle expect_write();
  bool cancel(PendingOperation& operation);
  void cancel_expected_writes();
  /// Drops the messages and remote writes that nobody has taken.
  void forget_epoch() {
    cancel_expected_writes();
    returned_.clear();
    returned_and_claimed_.clear();
    writes_.clear();
  }
  /// Gives what an operation has received into `buffer`, unseen by the application, to the next one that asks for it.
  void put_back(const PendingOperation& operation, py::handle buffer);

  /// Returns false on timeout. A signal's handler, such as Ctrl-C's, may throw.
  bool wait(const PendingOperation& operation, Duration timeout);
  /// Finishes every operation whose completion has come, and leaves the queue ready for an event loop's sleep.
  void drain();

 private:
  Handle make(py::handle memory, Buffer::Access access, py::handle counter);
  template <class Post>
  void track(const Handle& operation, Post post) {
    pending_.emplace(operation.get(), operation);
    try {
      post().check();
    } catch (const Error&) {
      pending_.erase(operation.get());
      throw;
    }
  }
  ReturnedMessages::iterator find_returned(const Pattern& pattern);
  void match_writes();

  void lead(Duration timeout);
  void follow(Duration timeout);
  void finish(std::span<Completion> completions);
  static void finish(PendingOperation& operation, const Completion& completion);
  void wake_waiters();

  EndpointHandle& owner_;
  std::unordered_map<const void*, Handle> pending_;
  std::uint64_t posted_ = 0;
  ReturnedMessages returned_, returned_and_claimed_;
  std::deque<Completion> writes_;
  std::deque<Handle> expected_writes_;

  bool has_leader_ = false;  ///< One thread sleeps in the queue. The others sleep until `turn_` changes.
  std::uint64_t turn_ = 0;
  std::mutex turn_mutex_;
  std::condition_variable turn_changed_;
};

}  // namespace sennit::python
