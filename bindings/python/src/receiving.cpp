// Waiting for remote writes with immediate data, and giving up on those and on receives.
#include "bindings.hpp"

namespace sennit::python {

void Requests::put_back(const PendingOperation& operation, py::handle buffer) {
  const Completion& received = operation.completion.value();
  if (received.operation != Operation::remote_write) {
    const Buffer view(buffer, Buffer::read);
    const Bytes bytes = view.bytes().first(std::min(received.size, view.bytes().size()));
    const Status status = (GilReleased(), owner_.endpoint().put_back(received, bytes));
    if (status == Errc::out_of_resources) status.check();
  } else if (is_of_this_epoch(operation)) {
    writes_.emplace(received.claim, received);
    match_writes();
  }
}

void Requests::forget_epoch() {
  end_expected_writes(Errc::revoked);
  writes_.clear();
  ++revocations_;
}

Requests::Handle Requests::expect_write() {
  const Handle operation = make({}, Buffer::read, py::none());
  if (writes_.empty() && !owner_.endpoint().is_open()) owner_.endpoint().flush(Duration::zero()).check();  // Says why.
  expected_writes_.push_back(operation);
  match_writes();
  return operation;
}

void Requests::match_writes() {
  while (!writes_.empty() && !expected_writes_.empty()) {
    const Handle operation = std::move(expected_writes_.front());
    const Completion write = writes_.extract(writes_.begin()).mapped();
    expected_writes_.pop_front();
    finish(*operation, write);
  }
}

bool Requests::cancel(PendingOperation& operation) {
  if (std::erase_if(expected_writes_, [&](const Handle& each) { return each.get() == &operation; }) == 0) {
    return owner_.endpoint().cancel(&operation);
  }
  finish(operation, {.status = Errc::canceled, .operation = Operation::remote_write});
  return true;
}

void Requests::end_expected_writes(Status reason) {
  for (const Handle& operation : std::exchange(expected_writes_, {})) {
    finish(*operation, {.status = reason, .operation = Operation::remote_write});
  }
}

}  // namespace sennit::python
