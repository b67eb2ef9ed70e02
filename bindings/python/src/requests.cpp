// Waiting for operations and finishing them. receiving.cpp has the rest of `Requests`.
#include <array>

#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

using Batch = std::array<Completion, 16>;

}  // namespace

Requests::Handle Requests::make(py::handle memory, Buffer::Access access, py::handle counter) {
  auto operation = std::make_shared<PendingOperation>();
  if (memory) operation->buffer.emplace(memory, access);
  operation->counter = py::reinterpret_borrow<py::object>(counter);
  operation->revocations = revocations_;
  return operation;
}

bool Requests::wait(const PendingOperation& operation, Duration timeout) {
  return operation.completion || interruptibly(timeout, [&](Duration slice) {
           owner_.queue();  // Throws in a child that a signal's handler has forked, which would follow for ever.
           has_leader_ ? follow(slice) : lead(slice);
           return operation.completion.has_value();
         });
}

void Requests::drain() {
  CompletionQueue& queue = owner_.queue();
  Batch batch;
  do {
    const std::size_t count = (GilReleased(), queue.poll(batch));
    finish({batch.data(), count});
    if (count > 0 && has_leader_) queue.interrupt();  // One of these may have been the leader's.
  } while (!(GilReleased(), queue.prepare_to_sleep()));
}

void Requests::lead(Duration timeout) {
  CompletionQueue& queue = owner_.queue();
  Batch batch;
  has_leader_ = true;
  const std::size_t count = (GilReleased(), queue.wait(batch, timeout));
  has_leader_ = false;
  finish({batch.data(), count});
}

void Requests::follow(Duration timeout) {
  const std::uint64_t seen = turn_;
  const GilReleased released;
  std::unique_lock lock(turn_mutex_);
  turn_changed_.wait_for(lock, timeout, [&] { return turn_ != seen; });
}

void Requests::finish(std::span<Completion> completions) {
  for (Completion& completion : completions) {
    if (completion.address == Address{} && completion.peer != kAnyPeer) {
      completion.address = owner_.peers().address_of(completion.peer).value_or(Address{});
    }
    if (completion.operation == Operation::remote_write) {
      completion.claim = Claim{++writes_seen_};
      writes_.emplace(completion.claim, completion);
      match_writes();
    } else if (const auto entry = pending_.extract(completion.context)) {
      finish(*entry.mapped(), completion);
    }
    if (completion.status == Errc::revoked) end_expected_writes(completion.status);
  }
  wake_waiters();
}

void Requests::finish(PendingOperation& operation, const Completion& completion) {
  operation.completion = completion;
  operation.buffer.reset();
  // A copy: a callback may release the GIL, and the task that it wakes then takes it off the list.
  for (const py::handle callback : py::tuple(operation.callbacks)) {
    call_or_park([&] {
      PyObject* result = PyObject_CallNoArgs(callback.ptr());
      if (result == nullptr) PyErr_WriteUnraisable(callback.ptr());
      Py_XDECREF(result);
    });
  }
}

void Requests::wake_waiters() {
  const std::lock_guard lock(turn_mutex_);
  ++turn_;
  turn_changed_.notify_all();
}

}  // namespace sennit::python
