#include "job/bootstrap/mailbox.hpp"

#include <algorithm>

namespace sennit::bootstrap {
namespace {

// A send that is still pending at the end follows a failure, and may never be matched.
constexpr Duration kLingerAfterFailure = std::chrono::milliseconds(500);

}  // namespace

Mailbox::Mailbox(Domain& domain, const Address& address, std::uint64_t incarnation)
    : peers_(domain),
      queue_(domain),
      endpoint_(domain, peers_, queue_,
                {.address = address, .peers_have_started = true, .incarnation = incarnation, .deepest_queues = true}) {}

Mailbox::Mailbox(Domain& domain, Mailbox& predecessor, std::uint32_t epoch)
    : peers_(domain), queue_(domain), endpoint_(predecessor.endpoint_.successor(peers_, queue_, epoch)) {}

Mailbox::~Mailbox() {
  while (const auto completion = queue_.next(Duration::zero())) complete(*completion);
  if (sending()) endpoint_.close(kLingerAfterFailure);
}

void Mailbox::send(const Address& to, Tag tag, std::shared_ptr<Message> message) {
  waiting_.push_back({.operation = Operation::send, .tag = tag, .peer = to, .message = std::move(message)});
  post_waiting();
}

void Mailbox::expect(std::optional<Address> from, Tag tag, std::size_t max_bytes) {
  waiting_.push_back(
      {.operation = Operation::receive, .tag = tag, .peer = from, .message = std::make_shared<Message>(max_bytes)});
  post_waiting();
}

std::optional<TransferResult> Mailbox::next(Time deadline) {
  while (true) {
    if (!ended_.empty()) return next_ended();
    const auto completion = queue_.next(deadline == kNever ? kForever : std::max(deadline - now(), Duration::zero()));
    if (!completion) return std::nullopt;
    complete(*completion);
    post_waiting();
  }
}

std::optional<TransferResult> Mailbox::next_ended() {
  if (ended_.empty()) return std::nullopt;
  TransferResult transfer = std::move(ended_.front());
  ended_.pop_front();
  return transfer;
}

void Mailbox::finish_sending(Time deadline) {
  while (sending() && now() < deadline) next(deadline);
}

void Mailbox::post_waiting() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    TransferResult& transfer = waiting_.front();
    transfer.status = post(transfer, ++next_label_);
    if (transfer.status == Errc::try_again) return;
    if (transfer.status.ok()) {
      posted_.emplace(next_label_, std::move(transfer));
    } else {
      ended_.push_back(std::move(transfer));
    }
  }
}

Status Mailbox::post(TransferResult& transfer, std::uint32_t label) {
  const Peer peer = transfer.peer ? peers_.insert(*transfer.peer) : kAnyPeer;
  if (transfer.operation == Operation::send)
    return endpoint_.send(peer, transfer.tag, *transfer.message, {.label = label});
  return endpoint_.receive(peer, transfer.tag, *transfer.message, {.label = label});
}

void Mailbox::complete(const Completion& completion) {
  const auto entry = posted_.extract(completion.label);
  if (!entry) return;  // Nothing was posted for it: a peer's write, or a queue that ran out of memory.
  TransferResult& transfer = ended_.emplace_back(std::move(entry.mapped()));
  transfer.status = completion.status;
  if (transfer.operation == Operation::receive) transfer.message->resize(transfer.status.ok() ? completion.size : 0);
}

bool Mailbox::sending() const {
  return !waiting_.empty() ||
         std::ranges::any_of(posted_, [](const auto& entry) { return entry.second.operation == Operation::send; });
}

}  // namespace sennit::bootstrap
