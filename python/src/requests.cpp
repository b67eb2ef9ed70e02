#include "requests.hpp"

#include <array>

namespace sennit::python {
namespace {

using Clock = std::chrono::steady_clock;
using Batch = std::array<Completion, 16>;

constexpr Duration kSignalCheckPeriod = std::chrono::milliseconds(100);

}  // namespace

bool Requests::wait(CompletionQueue& queue, const Request& request, Duration timeout) {
  const Time start = Clock::now();
  for (Duration left = timeout; !request.completion;) {
    const Duration slice = std::min(left, kSignalCheckPeriod);
    has_leader_ ? follow(slice) : lead(queue, slice);
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    left = timeout - (Clock::now() - start);
    if (left <= Duration::zero()) break;
  }
  return request.completion.has_value();
}

void Requests::drain(CompletionQueue& queue) {
  Batch batch;
  do {
    const std::size_t count = (py::gil_scoped_release(), queue.poll(batch));
    finish({batch.data(), count});
    if (count > 0 && has_leader_) queue.interrupt();  // One of these may have been the leader's.
  } while (!(py::gil_scoped_release(), queue.prepare_to_sleep()));
}

void Requests::lead(CompletionQueue& queue, Duration timeout) {
  Batch batch;
  has_leader_ = true;
  const std::size_t count = (py::gil_scoped_release(), queue.wait(batch, timeout));
  has_leader_ = false;
  finish({batch.data(), count});
}

void Requests::follow(Duration timeout) {
  const std::uint64_t seen = turn_;
  const py::gil_scoped_release released;
  std::unique_lock lock(turn_mutex_);
  turn_changed_.wait_for(lock, timeout, [&] { return turn_ != seen; });
}

void Requests::finish(std::span<const Completion> completions) {
  for (const Completion& completion : completions) {
    const auto entry = pending_.extract(completion.context);
    if (!entry) continue;  // A C++ peer's write with immediate data: nothing was posted for it.
    Request& request = *entry.mapped();
    request.completion = completion;
    request.buffer.reset();
    // A copy: a callback may release the GIL, and the task that it wakes then takes it off the list.
    for (const py::handle callback : py::tuple(request.callbacks)) {
      const auto result = py::reinterpret_steal<py::object>(PyObject_CallNoArgs(callback.ptr()));
      if (!result) PyErr_WriteUnraisable(callback.ptr());
    }
  }
  const std::lock_guard lock(turn_mutex_);
  ++turn_;
  turn_changed_.notify_all();
}

}  // namespace sennit::python
