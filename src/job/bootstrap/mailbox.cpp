#include "job/bootstrap/mailbox.hpp"

#include <algorithm>

#include "fabric/objects/access.hpp"
#include "fabric/objects/queue_state.hpp"

namespace sennit::bootstrap {
namespace {

// A send that is still pending at the end follows a failure, and may never be matched.
constexpr Duration kLingerAfterFailure = std::chrono::milliseconds(500);
// An asker waits for one answer at a time, but may have repeated its request.
constexpr int kAnswersPerAddress = 4;
constexpr std::size_t kMostBytesOwed = 16 << 20;

/// About what is kept for an answer: the message, and its share of a session.
std::size_t cost_of(const Message& answer) { return answer.size() + 1024; }

// All ranks of a machine wait here at once, and would spin on the cores that the last of them need in order to start.
void expect_long_wait(CompletionQueue& queue) {
  const auto& state = fabric::Access::state(queue);
  const auto locked = state->lock();
  state->progress().expect_long_wait();
}

}  // namespace

Mailbox::Mailbox(Domain& domain, const Address& address, std::uint64_t incarnation, std::uint32_t epoch,
                 bool peers_have_started)
    : peers_(domain),
      queue_(domain),
      endpoint_(domain, peers_, queue_,
                {.address = address,
                 .peers_have_started = peers_have_started,
                 .epoch = epoch,
                 .incarnation = incarnation,
                 .deepest_queues = true,
                 .buffers_outlast_exit = true}) {}

Mailbox::Mailbox(Domain& domain, Mailbox& predecessor, std::uint32_t epoch)
    : peers_(domain), queue_(domain), endpoint_(predecessor.endpoint_.successor(peers_, queue_, epoch)) {}

Mailbox::~Mailbox() {
  while (const auto completion = queue_.next(Duration::zero())) complete(*completion);
  if (sending()) endpoint_.close(kLingerAfterFailure);
}

void Mailbox::send(const Address& to, Tag tag, std::shared_ptr<Message> message) {
  add({.operation = Operation::send, .tag = tag, .peer = to, .message = std::move(message)});
}

void Mailbox::answer(const Address& to, const Answer& answer) {
  const auto message = std::make_shared<Message>(encode(answer));
  int& owed = answers_owed_[to];
  if (owed == kAnswersPerAddress) return;
  add({.operation = Operation::send, .tag = kAnswerTag, .peer = to, .message = message, .is_answer = true});
  ++owed;
  bytes_owed_ += cost_of(*message);
}

bool Mailbox::owes_too_much() const { return bytes_owed_ > kMostBytesOwed; }

void Mailbox::expect(std::optional<Address> from, Tag tag, std::size_t max_bytes) {
  add({.operation = Operation::receive, .tag = tag, .peer = from, .message = std::make_shared<Message>(max_bytes)});
}

void Mailbox::add(TransferResult transfer) {
  waiting_.push_back(std::move(transfer));
  post_waiting();
}

std::optional<TransferResult> Mailbox::next(Time deadline) {
  while (true) {
    if (!ended_.empty()) return next_ended();
    expect_long_wait(queue_);
    const auto completion = queue_.next(deadline == kNever ? kForever : std::max(deadline - now(), Duration::zero()));
    if (!completion) return std::nullopt;
    complete(*completion);
    post_waiting();
    if (ended_.empty() && !endpoint_.is_open()) return std::nullopt;  // The queue had no memory for the results.
  }
}

std::optional<TransferResult> Mailbox::next_ended() {
  if (ended_.empty()) return std::nullopt;
  TransferResult transfer = std::move(ended_.front());
  ended_.pop_front();
  if (transfer.is_answer) bytes_owed_ -= cost_of(*transfer.message);
  if (transfer.is_answer && --answers_owed_.at(*transfer.peer) == 0) {
    answers_owed_.erase(*transfer.peer);
    if (const std::optional<Peer> peer = peers_.find(*transfer.peer)) (void)peers_.remove(*peer);
  }
  return transfer;
}

void Mailbox::finish_sending(Time deadline) {
  while (sending() && now() < deadline) next(deadline);
}

void Mailbox::finish_answering(Time deadline) {
  while (!answers_owed_.empty() && sending() && now() < deadline) next(deadline);
}

void Mailbox::post_waiting() {
  while (!waiting_.empty()) {
    const std::uint32_t label = ++next_label_;
    const Status status = post(waiting_.front(), label);
    waiting_.front().status = status;
    if (!status.ok()) posted_.erase(label);
    if (status == Errc::try_again) return;
    std::list<TransferResult>& next = status.ok() ? posted_.at(label) : ended_;
    next.splice(next.end(), waiting_, waiting_.begin());
  }
}

Status Mailbox::post(TransferResult& transfer, std::uint32_t label) try {
  posted_.try_emplace(label);
  const Peer peer = transfer.peer ? peers_.insert(*transfer.peer) : kAnyPeer;
  if (transfer.operation == Operation::send)
    return endpoint_.send(peer, transfer.tag, *transfer.message, {.label = label});
  return endpoint_.receive(peer, transfer.tag, *transfer.message, {.label = label});
} catch (const Error& error) {
  return error.code();
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

void Mailbox::complete(const Completion& completion) {
  auto entry = posted_.extract(completion.label);
  if (!entry) return;  // Nothing was posted for it: a peer's write, or a queue that ran out of memory.
  ended_.splice(ended_.end(), entry.mapped());
  TransferResult& transfer = ended_.back();
  transfer.status = completion.status;
  if (transfer.operation != Operation::receive) return;
  transfer.message->resize(transfer.status.ok() ? completion.size : 0);
  transfer.sender =
      completion.address != Address{} ? completion.address : peers_.address_of(completion.peer).value_or(Address{});
}

bool Mailbox::sending() const {
  return !waiting_.empty() || std::ranges::any_of(posted_, [](const auto& entry) {
    return entry.second.front().operation == Operation::send;
  });
}

}  // namespace sennit::bootstrap
