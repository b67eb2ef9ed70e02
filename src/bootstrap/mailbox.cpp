#include "bootstrap/mailbox.hpp"

#include <algorithm>

namespace sennit::bootstrap {
namespace {

// A send that is still pending at the end follows a failure, and may never be matched.
constexpr Duration kLingerAfterFailure = std::chrono::milliseconds(500);

}  // namespace

Mailbox::Mailbox(Domain& domain, const Address& address)
    : peers_(domain), queue_(domain), endpoint_(domain, peers_, queue_, {.address = address}) {}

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

std::optional<Letter> Mailbox::next(Channel channel, Time deadline) {
  const auto on_channel = [&](const Letter& letter) { return Channel(letter.tag >> 32) == channel; };
  while (true) {
    if (const auto found = std::ranges::find_if(ended_, on_channel); found != ended_.end()) {
      Letter letter = std::move(*found);
      ended_.erase(found);
      return letter;
    }
    const auto completion = queue_.next(deadline == kNever ? kForever : std::max(deadline - now(), Duration::zero()));
    if (!completion) return std::nullopt;
    complete(*completion);
    post_waiting();
  }
}

void Mailbox::finish_sending(Channel channel, Time deadline) {
  while (sending() && now() < deadline) next(channel, deadline);
}

void Mailbox::post_waiting() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    Letter& letter = waiting_.front();
    letter.status = post(letter, ++next_label_);
    if (letter.status == Errc::try_again) return;
    if (letter.status.ok()) {
      posted_.emplace(next_label_, std::move(letter));
    } else {
      ended_.push_back(std::move(letter));
    }
  }
}

Status Mailbox::post(Letter& letter, std::uint32_t label) {
  const Peer peer = letter.peer ? peers_.insert(*letter.peer) : kAnyPeer;
  if (letter.operation == Operation::send) return endpoint_.send(peer, letter.tag, *letter.message, {.label = label});
  return endpoint_.receive(peer, letter.tag, *letter.message, {.label = label});
}

void Mailbox::complete(const Completion& completion) {
  const auto entry = posted_.extract(completion.label);
  if (!entry) return;  // Nothing was posted for it: a peer's write, or a queue that ran out of memory.
  Letter& letter = ended_.emplace_back(std::move(entry.mapped()));
  letter.status = completion.status;
  if (letter.operation == Operation::receive) letter.message->resize(letter.status.ok() ? completion.size : 0);
}

bool Mailbox::sending() const {
  return !waiting_.empty() ||
         std::ranges::any_of(posted_, [](const auto& entry) { return entry.second.operation == Operation::send; });
}

}  // namespace sennit::bootstrap
