// Joins completions to the Python objects that wait for them. Any thread may take completions off the queue, its own
// or not. Every method is called with the GIL, which guards the state; it is released wherever the library may wait.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "buffer.hpp"
#include "sennit/completion_queue.hpp"

namespace sennit::python {

struct Request {
  std::optional<Buffer> buffer;  ///< Held until the completion, even if Python has dropped the request.
  std::optional<Completion> completion;
  py::list callbacks;
};

class Requests {
 public:
  /// Calls `post(context, bytes)` without the GIL, and throws `Error` if that refuses.
  template <class Post>
  std::shared_ptr<Request> start(py::handle memory, Buffer::Access access, Post post) {
    auto request = std::make_shared<Request>();
    const Bytes bytes = request->buffer.emplace(memory, access).bytes();
    pending_.emplace(request.get(), request);
    try {
      (py::gil_scoped_release(), post(request.get(), bytes)).check();
    } catch (const Error&) {
      pending_.erase(request.get());
      throw;
    }
    return request;
  }

  /// Returns false on timeout. A signal's handler, such as Ctrl-C's, may throw.
  bool wait(CompletionQueue& queue, const Request& request, Duration timeout);
  /// Finishes every request whose completion has come, and leaves the queue ready for an event loop's sleep.
  void drain(CompletionQueue& queue);

 private:
  void lead(CompletionQueue& queue, Duration timeout);
  void follow(Duration timeout);
  void finish(std::span<const Completion> completions);

  std::unordered_map<const void*, std::shared_ptr<Request>> pending_;
  bool has_leader_ = false;  ///< One thread sleeps in the queue. The others sleep until `turn_` changes.
  std::uint64_t turn_ = 0;
  std::mutex turn_mutex_;
  std::condition_variable turn_changed_;
};

}  // namespace sennit::python
