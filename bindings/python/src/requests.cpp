#include "bindings.hpp"

namespace sennit::python {

void PendingOperation::ended(EndpointHandle& owner) { owner.requests.let_go(std::move(buffer)); }

void Requests::prepare_to_post() {
  owner_.receives.count_dropped();
  if (pending_.size() >= collect_at_) collect();
  if (owner_.recovering) revocation_.check();
}

bool Requests::may_take() const { return !taking_ && !owner_.in_recover; }

void Requests::take_or_follow(Duration timeout) {
  owner_.queue();  // Throws in a child that a signal's handler has forked, which would follow for ever.
  if (!may_take()) return follow(timeout);
  // A queue that is asked for more than it has reads the sockets, which would delay the answer to a message.
  const bool awaits_one = pending_.size() == 1 && timeout > Duration::zero();
  if (!take(timeout, awaits_one ? 1 : kBatch) && !(awaits_one && pending_.empty())) collect();
  release_garbage();
}

bool Requests::collect() {
  bool emptied = false;
  while (!emptied && may_take()) emptied = take(Duration::zero());
  release_garbage();
  return emptied;
}

void Requests::drain() {
  CompletionQueue& queue = owner_.queue();
  while (collect() && !(GilReleased(), queue.prepare_to_sleep())) continue;
}

void Requests::catch_up() {
  for (const std::uint64_t before = takes_; emptied_by_take_ <= before && !owner_.in_recover;) {
    if (taking_) owner_.queue().interrupt();
    take_or_follow(taking_ ? kSignalCheckPeriod : Duration::zero());
  }
}

void Requests::catch_up_if_behind() {
  if (owner_.in_recover) return;
  if (taking_ || owner_.receives.return_messages() || !owner_.queue().prepare_to_sleep()) catch_up();
}

void Requests::record_now() {
  CompletionQueue& queue = owner_.queue();
  if (taking_) queue.interrupt();
  const std::lock_guard lock(batch_mutex_);
  record_batch();
  for (bool more = true; more;) {
    unrecorded_ = queue.poll(batch_);
    more = unrecorded_ == kBatch;
    record_batch();
    more |= owner_.receives.return_messages();
  }
  wake_threads();
}

bool Requests::take(Duration timeout, std::size_t most) {
  CompletionQueue& queue = owner_.queue();
  const InUse use(owner_, InUse::even_in_recover);
  taking_ = true;
  ++takes_;
  std::size_t count = 0;
  {
    const GilReleased released;
    const std::lock_guard lock(batch_mutex_);
    const std::span room = std::span(batch_).first(most);
    unrecorded_ = count = timeout > Duration::zero() ? queue.wait(room, timeout) : queue.poll(room);
  }
  taking_ = false;
  record_batch();
  if (count < most) emptied_by_take_ = takes_;
  collect_at_ = 2 * pending_.size() + kBatch;
  const bool posted_again = owner_.receives.return_messages();
  wake_threads();
  return count < most && !posted_again;
}

void Requests::follow(Duration timeout) {
  const std::uint64_t seen = turn_;
  const GilReleased released;
  std::unique_lock lock(turn_mutex_);
  turn_changed_.wait_for(lock, timeout, [&] { return turn_ != seen; });
}

void Requests::record_batch() {
  for (Completion& completion : std::span(batch_).first(std::exchange(unrecorded_, 0))) record(completion);
}

void Requests::record(Completion& completion) {
  if (completion.address == Address{} && completion.peer != kAnyPeer) {
    completion.address = owner_.peers().address_of(completion.peer).value_or(Address{});
  }
  if (completion.operation == Operation::remote_write) {
    writes_.push_back(completion);
    wake(&writes_);
  } else if (auto entry = pending_.extract(completion.context)) {
    entry.mapped()->completion = completion;
    entry.mapped()->ended(owner_);
    wake(completion.context);
    let_go(std::move(entry.mapped()));
  }
  // A dead sender's message can still be peeked at or discarded, or had again if it has gone back.
  const bool is_local = completion.operation == Operation::peek || completion.operation == Operation::discard;
  if (completion.status.ok() && !is_local && !owner_.receives.has_gone_back(completion)) {
    owner_.polled_peers.forget(completion.peer);
  }
  if (completion.status == Errc::revoked) {
    revocation_ = Status(Errc::revoked).caused_by(completion.status.failed_rank());
    wake(&writes_);
  }
}

void Requests::subscribe(Topic topic, std::shared_ptr<Alarm> alarm, Alarm::Token token) {
  sleepers_.emplace(topic, Sleeper{std::move(alarm), token});
}

void Requests::unsubscribe(Topic topic, Alarm::Token token) {
  const auto [first, last] = sleepers_.equal_range(topic);
  const auto entry = std::find_if(first, last, [&](const auto& each) { return each.second.token == token; });
  if (entry != last) sleepers_.erase(entry);
}

void Requests::wake(Topic topic) {
  const auto [first, last] = sleepers_.equal_range(topic);
  for (auto entry = first; entry != last; ++entry) entry->second.alarm->ring(entry->second.token);
  sleepers_.erase(first, last);
  if (taking_) owner_.queue().interrupt();  // That thread wakes the others.
}

void Requests::wake_all() {
  while (!sleepers_.empty()) wake(sleepers_.begin()->first);
  if (taking_) owner_.queue().interrupt();
}

void Requests::wake_threads() {
  const std::lock_guard lock(turn_mutex_);
  ++turn_;
  turn_changed_.notify_all();
}

void Requests::release_garbage() {
  while (!garbage_.empty()) {
    const std::shared_ptr<void> reference = std::move(garbage_.back());
    garbage_.pop_back();
  }
}

void Requests::end_epoch() {
  while (!taking_ && !take(Duration::zero())) continue;
  owner_.polled_peers.forget_all();
  owner_.receives.end_epoch();
  writes_.clear();
  ++epoch_;
  wake_all();
}

}  // namespace sennit::python
