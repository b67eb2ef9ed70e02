// Joins completions to the Python objects that wait for them. Any thread may take completions off the queue, its own
// or not. Every method is called with the GIL, which guards the state; it is released wherever the library may wait.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "buffer.hpp"
#include "sennit/completion.hpp"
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
  std::uint32_t revocations = 0;  ///< How many there had been when it was posted.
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

  /// Ends with the next remote write that carries immediate data.
  Handle expect_write();
  bool cancel(PendingOperation& operation);
  void end_expected_writes(Status reason);
  /// Drops the news of remote writes that nobody has asked for.
  void forget_epoch();
  bool is_of_this_epoch(const PendingOperation& operation) const { return operation.revocations == revocations_; }
  /// Undoes an operation that has succeeded unseen by the application, unless its epoch or its sender's life is over.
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
  void match_writes();

  void lead(Duration timeout);
  void follow(Duration timeout);
  void finish(std::span<Completion> completions);
  static void finish(PendingOperation& operation, const Completion& completion);
  void wake_waiters();

  EndpointHandle& owner_;
  std::unordered_map<const void*, Handle> pending_;
  std::uint32_t revocations_ = 0;
  /// Unread completions of remote writes, numbered as they left the queue. Each has its number as its claim.
  std::map<Claim, Completion> writes_;
  std::uint64_t writes_seen_ = 0;
  std::deque<Handle> expected_writes_;

  bool has_leader_ = false;  ///< One thread sleeps in the queue. The others sleep until `turn_` changes.
  std::uint64_t turn_ = 0;
  std::mutex turn_mutex_;
  std::condition_variable turn_changed_;
};

}  // namespace sennit::python
