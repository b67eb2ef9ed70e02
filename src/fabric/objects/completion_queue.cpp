#include "sennit/completion_queue.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/queue_state.hpp"
#include "sennit/limits.hpp"

namespace sennit::fabric {
namespace {

constexpr std::size_t kLeastCapacity = 16;

}  // namespace

void QueueState::push_when_full(const Completion& completion, ResultOrigin origin) noexcept {
  if (make_room()) {
    entries_.emplace_back(completion, origin);
  } else {
    ++lost_;
  }
  ++size_;
  ready_.raise();
}

Completion* QueueState::push_blank_entry(ResultOrigin origin) noexcept {
  if (entries_.size() == entries_.capacity()) return nullptr;
  ++size_;
  ready_.raise();
  return &entries_.emplace_back(origin).completion;
}

bool QueueState::make_room() noexcept try {
  if (first_ > entries_.size() / 2) {
    entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(std::exchange(first_, 0)));
  } else {
    entries_.reserve(std::max(kLeastCapacity, 2 * entries_.size()));
  }
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void QueueState::rename_next(std::size_t count) {
  for (auto& [completion, origin] : std::span(entries_).subspan(first_, count))
    domain().freed_numbers.rename(origin, completion.peer, completion.address);
}

std::size_t QueueState::take(std::span<Completion> out) {
  SENNIT_ASSERT(size_ == entries_.size() - first_ + lost_);
  if (size_ == 0) return 0;
  const std::size_t count = std::min(out.size(), size_ - lost_);
  if (domain().freed_numbers.any()) [[unlikely]] {
    rename_next(count);
  }
  const Entry* entry = entries_.data() + first_;
  for (Completion& completion : out.first(count)) completion = entry++->completion;
  if (has_teams_failure_) [[unlikely]] {
    for (const Completion& completion : out.first(count)) domain().program.note_reported(completion.status);
    has_teams_failure_ = count != size_;
  }
  first_ += count;
  size_ -= count;
  if (size_ + count >= Limits::unread_completions && size_ < Limits::unread_completions) [[unlikely]]
    note_room();
  if (size_ != lost_) return count;
  entries_.clear();
  first_ = 0;
  if (lost_ != 0) return count + take_lost(out.subspan(count));
  ready_.lower();
  return count;
}

void QueueState::note_room() {
  domain().send_held_answers();
  progress().posted(/*more=*/true);
}

std::size_t QueueState::take_lost(std::span<Completion> out) {
  const std::size_t count = std::min(out.size(), lost_);
  std::ranges::fill(out.first(count), Completion{.status = {Errc::out_of_resources, Outcome::may_have_happened}});
  size_ = lost_ -= count;
  if (lost_ == 0) ready_.lower();
  return count;
}

// Only one thread's array is offered at a time. Any other finds its completions among the entries.
template <class MakeProgress>
[[gnu::always_inline]] inline std::size_t QueueState::gather(std::span<Completion> out, MakeProgress make_progress) {
  if (offer_.next != nullptr || out.empty()) [[unlikely]] {
    make_progress([this] { return size_ != 0; });
    return take(out);
  }
  struct Withdrawal {
    ~Withdrawal() { offer = {}; }
    Offer& offer;
  } const withdrawal{offer_ = {out.data(), out.data() + out.size()}};
  make_progress([this, first = out.data()] { return offer_.next != first || size_ != 0; });
  const auto count = static_cast<std::size_t>(offer_.next - out.data());
  return size_ == 0 ? count : count + take(out.subspan(count));
}

std::size_t QueueState::poll(std::span<Completion> out) {
  if (size_ != 0 && size_ >= out.size()) return take(out);
  return gather(out, [this](const auto& has_any) { progress().poll(has_any); });
}

// An interrupt lasts until a wait has shown it, by returning nothing.
std::size_t QueueState::wait(std::span<Completion> out, Duration timeout) {
  if (size() != 0) return poll(out);
  const auto before = interrupts_;
  const bool was_interrupted = std::exchange(interrupt_next_, false);
  const std::size_t count = was_interrupted ? poll(out) : gather(out, [&](const auto& has_any) {
    ++waiters_;
    progress().wait([this, has_any, before] { return has_any() || interrupts_ != before; }, timeout, ready_.waiters());
    --waiters_;
  });
  interrupt_next_ |= count != 0 && (was_interrupted || interrupts_ != before);
  return count;
}

void QueueState::interrupt() {
  ++interrupts_;
  ready_.waiters().changed();
  interrupt_next_ |= waiters_ == 0;
}

}  // namespace sennit::fabric

namespace sennit {

CompletionQueue::CompletionQueue(Domain& domain)
    : state_(fabric::make_state<fabric::QueueState>(fabric::Access::state(domain))) {}
CompletionQueue::CompletionQueue(CompletionQueue&&) noexcept = default;
CompletionQueue& CompletionQueue::operator=(CompletionQueue&&) noexcept = default;
CompletionQueue::~CompletionQueue() = default;

[[gnu::flatten, gnu::hot]] std::size_t CompletionQueue::poll(std::span<Completion> out) {
  const auto locked = state_->lock();
  state_->domain().program.note_wait();
  return state_->poll(out);
}

[[gnu::flatten, gnu::hot]] std::size_t CompletionQueue::wait(std::span<Completion> out, Duration timeout) {
  const auto locked = state_->lock();
  state_->domain().program.note_wait();
  return state_->wait(out, timeout);
}

std::optional<Completion> CompletionQueue::next(Duration timeout) {
  Completion completion;
  return wait({&completion, 1}, timeout) != 0 ? std::optional(completion) : std::nullopt;
}

void CompletionQueue::interrupt() {
  const auto locked = state_->lock();
  state_->interrupt();
}

int CompletionQueue::descriptor() {
  const auto locked = state_->lock();
  return state_->descriptor();
}

bool CompletionQueue::prepare_to_sleep() {
  const auto locked = state_->lock();
  state_->domain().exit_guard.caller_sleeps();
  if (state_->size() != 0) return false;
  state_->progress().hand_over();
  return true;
}

}  // namespace sennit
