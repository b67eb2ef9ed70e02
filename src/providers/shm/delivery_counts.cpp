#include "providers/shm/delivery_counts.hpp"

#include "base/try_allocating.hpp"

namespace sennit::shm {

bool UnconfirmedPushes::look() {
  const std::uint32_t read = theirs_.pushes_read.load(std::memory_order_acquire);
  if (read - confirmed_ > pushed_ - confirmed_) return false;
  // The marks of these cannot be overwritten before we push more.
  std::array<std::uint64_t, kPushWindow / 64> deferred{};
  for (std::size_t at = 0; at < deferred.size(); ++at)
    deferred[at] = theirs_.deferred_pushes[at].load(std::memory_order_relaxed);
  while (confirmed_ != read) confirm_next((deferred[confirmed_ % kPushWindow / 64] >> confirmed_ % 64 & 1) != 0);
  if (clock_ - pushed_at_ >= kPromptReply) prompt_replies_ = 0;
  has_kept_ = false;
  if (empty()) settle();
  return true;
}

bool UnconfirmedPushes::take_any(CountInFrame count) {
  if (count.pushes_read == pushed_) {
    note_reply();
    if (empty()) return true;
    if (!any_awaited_ && pushed_ - confirmed_ < CountInFrame::kLatest) return keep(count), true;
  } else {
    // It has crossed one of ours, and no other is likely to follow soon.
    prompt_replies_ = 0;
    crossed_ = any_awaited_;
    if (any_awaited_) look_from_ = Time{};
  }
  return confirm(count);
}

bool UnconfirmedPushes::confirm(CountInFrame count) {
  const auto fresh = static_cast<std::int32_t>(count.pushes_read - confirmed_);
  if (fresh <= 0) return true;
  if (static_cast<std::uint32_t>(fresh) > std::min(CountInFrame::kLatest, pushed_ - confirmed_)) return look();
  for (int behind = fresh - 1; behind >= 0; --behind) confirm_next((count.latest_deferred >> behind & 1) != 0);
  has_kept_ = false;
  if (empty()) settle();
  return true;
}

bool UnconfirmedPushes::grow() {
  return !is_full() && try_allocating([this] {
    std::vector<std::uint32_t> ids(std::max(kLeastCapacity, 2 * capacity_));
    for (std::uint32_t each = confirmed_; each != pushed_; ++each) ids[each % ids.size()] = ids_[each % capacity_];
    ids_ = std::move(ids);
    capacity_ = static_cast<std::uint32_t>(ids_.size());
  });
}

}  // namespace sennit::shm
