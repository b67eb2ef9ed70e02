// Receives and peeks, which look among the returned messages first, and remote writes with immediate data. These calls
// keep the GIL while they post, so that no message is returned between the search and the post.
#include "bindings.hpp"

namespace sennit::python {

ReturnedMessages::iterator Requests::find_returned(const Pattern& pattern) {
  return std::ranges::find_if(
      returned_, [&](const auto& entry) { return pattern.matches(entry.second.completion, owner_.peers()); });
}

Requests::Handle Requests::receive(const Pattern& pattern, py::handle buffer, py::handle counter) {
  const Handle operation = make(buffer, Buffer::write, counter);
  if (const auto found = find_returned(pattern); found != returned_.end()) {
    const auto entry = returned_.extract(found);
    operation->order = entry.key();
    finish(*operation, entry.mapped().deliver_to(operation->buffer->bytes()));
    return operation;
  }
  operation->pattern = pattern;
  const ReceiveOptions options{.context = operation.get(), .ignore = pattern.ignore, .counter = counter_from(counter)};
  track(operation,
        [&] { return owner_.endpoint().receive(pattern.source, pattern.tag, operation->buffer->bytes(), options); });
  return operation;
}

// The completion of a claim on a returned message has the message's key as its claim, and `this` as its context.
Requests::Handle Requests::peek(const Pattern& pattern, bool claim) {
  const Handle operation = make({}, Buffer::read, py::none());
  if (const auto found = find_returned(pattern); found != returned_.end()) {
    Completion seen = found->second.completion;
    seen.operation = Operation::peek;
    seen.claim = Claim{found->first};
    seen.context = this;
    if (claim) returned_and_claimed_.insert(returned_.extract(found));
    finish(*operation, seen);
    return operation;
  }
  track(operation, [&] {
    return owner_.endpoint().peek(pattern.source, pattern.tag, claim ? PeekAction::claim : PeekAction::look,
                                  {.context = operation.get(), .ignore = pattern.ignore});
  });
  return operation;
}

Requests::Handle Requests::take_claimed(const Completion& claimed, py::handle buffer) {
  const Handle operation = make(buffer.is_none() ? py::handle() : buffer, Buffer::write, py::none());
  if (claimed.context == this) {
    const auto entry = returned_and_claimed_.extract(static_cast<std::uint64_t>(claimed.claim));
    if (!entry) throw Error(Errc::invalid_argument, "this message is not claimed, or was taken already");
    operation->order = entry.key();
    const ReturnedMessage& message = entry.mapped();
    finish(*operation, operation->buffer ? message.deliver_to(operation->buffer->bytes()) : message.completion);
    return operation;
  }
  track(operation, [&] {
    const ReceiveOptions options{.context = operation.get()};
    return operation->buffer ? owner_.endpoint().receive_claimed(claimed.claim, operation->buffer->bytes(), options)
                             : owner_.endpoint().discard(claimed.claim, options);
  });
  return operation;
}

void Requests::put_back(const PendingOperation& operation, py::handle buffer) {
  const Completion& received = operation.completion.value();
  if (received.operation == Operation::remote_write) {
    writes_.push_front(received);
    return match_writes();
  }
  const Buffer view(buffer, Buffer::read);
  const Bytes bytes = view.bytes().first(std::min(received.size, view.bytes().size()));
  ReturnedMessage message{received, {bytes.begin(), bytes.end()}};

  std::map<std::uint64_t, PendingOperation*> takers;
  for (const auto& [context, other] : pending_) {
    if (other->pattern && other->pattern->matches(received, owner_.peers())) takers[other->order] = other.get();
  }
  for (const auto& [order, taker] : takers) {
    if (!owner_.endpoint().cancel(taker)) continue;
    taker->replacement = std::move(message);
    taker->order = operation.order;
    return;
  }
  returned_.emplace(operation.order, std::move(message));
}

Requests::Handle Requests::expect_write() {
  const Handle operation = make({}, Buffer::read, py::none());
  if (writes_.empty() && !owner_.endpoint().is_open()) Status(Errc::closed).check();
  expected_writes_.push_back(operation);
  match_writes();
  return operation;
}

void Requests::match_writes() {
  while (!writes_.empty() && !expected_writes_.empty()) {
    const Handle operation = std::move(expected_writes_.front());
    const Completion write = writes_.front();
    expected_writes_.pop_front();
    writes_.pop_front();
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

void Requests::cancel_expected_writes() {
  while (!expected_writes_.empty()) cancel(*Handle(expected_writes_.front()));
}

}  // namespace sennit::python
