#include "job/collectives/post_queue.hpp"

#include <set>
#include <utility>

namespace sennit::collectives {

bool PostQueue::post(Transfer transfer) {
  const Status status = waiting_.empty() ? channel_.post(transfer) : Errc::try_again;
  if (status.ok()) return transfer.kind != Transfer::Kind::inject;
  // The caller now keeps the bytes until the completion, so they need no copy.
  if (transfer.operation() == Operation::send) transfer.kind = Transfer::Kind::send;
  if (status == Errc::try_again) {
    waiting_.push_back(transfer);
  } else {
    end(transfer, status);
  }
  return true;
}

void PostQueue::cancel(Listener& listener) {
  std::erase_if(waiting_, [&](const Transfer& transfer) {
    if (transfer.listener == &listener) end(transfer, Errc::canceled);
    return transfer.listener == &listener;
  });
  while (channel_.cancel(listener)) continue;
}

void PostQueue::catch_up() {
  for (retry_waiting(); !ended_.empty(); retry_waiting()) {
    for (const Completion& completion : std::exchange(ended_, {})) {
      static_cast<Listener*>(completion.context)->completed(completion);
    }
  }
}

void PostQueue::retry_waiting() {
  std::set<std::pair<Transfer::Kind, Address>> full;
  for (const Transfer& transfer : std::exchange(waiting_, {})) {
    const std::pair lane(transfer.kind, transfer.peer != nullptr ? *transfer.peer : Address{});
    const Status status = full.contains(lane) ? Errc::try_again : channel_.post(transfer);
    if (status == Errc::try_again) {
      full.insert(lane);
      waiting_.push_back(transfer);
    } else if (!status.ok()) {
      end(transfer, status);
    }
  }
}

void PostQueue::end(const Transfer& transfer, Status status) {
  ended_.push_back({.context = transfer.listener,
                    .tag = transfer.tag,
                    .label = transfer.label,
                    .status = status,
                    .operation = transfer.operation()});
}

}  // namespace sennit::collectives
