#include "reliable/receive/reassembly.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kPageBytes = PagePool::kPageBytes;
// Bounds the work that a peer can cause by sending every other byte.
constexpr std::size_t kMaxRanges = 1024;

}  // namespace

Reassembly::Kept Reassembly::keep(wire::Offset offset, ConstBytes bytes, PagePool& pool) {
  SENNIT_ASSERT(offset > in_order_ && !bytes.empty());
  // The margin is for the few records that may be sent beyond a grant.
  if (offset - in_order_ > kMaxWindow + kMaxWindow / 8) return Kept::no_room;
  wire::Range range{offset, offset + bytes.size()};
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &wire::Range::end);
  const auto last = std::ranges::upper_bound(first, ranges_.end(), range.end, {}, &wire::Range::begin);
  if (first != last && first->begin <= range.begin && range.end <= first->end) return Kept::duplicate;
  if ((first == last && ranges_.size() == kMaxRanges) || !reserve(range, pool)) {
    if (ranges_.empty()) drop_waiting(pool);
    return Kept::no_room;
  }

  while (!bytes.empty()) {
    const Bytes page = page_from(offset);
    const std::size_t size = std::min(page.size(), bytes.size());
    std::memcpy(page.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    offset += size;
  }
  for (const wire::Range& merged : std::span(first, last)) {
    range = {std::min(range.begin, merged.begin), std::max(range.end, merged.end)};
    waiting_bytes_ -= merged.size();
  }
  waiting_bytes_ += range.size();
  ranges_.insert(ranges_.erase(first, last), range);
  return Kept::kept;
}

bool Reassembly::reserve(wire::Range range, PagePool& pool) {
  if (pages_.empty()) first_page_ = in_order_ / kPageBytes;
  const std::size_t last = (range.end - 1) / kPageBytes - first_page_;
  if (pages_.size() <= last) pages_.resize(last + 1);
  for (std::size_t at = range.begin / kPageBytes - first_page_; at <= last; ++at) {
    if (pages_[at] != nullptr) continue;
    pages_[at] = pool.take(pages_held_);
    if (pages_[at] == nullptr) return false;
    ++pages_held_;
  }
  return true;
}

Bytes Reassembly::page_from(wire::Offset offset) const {
  SENNIT_ASSERT(offset / kPageBytes - first_page_ < pages_.size() &&
                pages_[offset / kPageBytes - first_page_] != nullptr);
  return Bytes(*pages_[offset / kPageBytes - first_page_]).subspan(offset % kPageBytes);
}

ConstBytes Reassembly::next_waiting(PagePool& pool) {
  while (!ranges_.empty() && ranges_.front().begin <= in_order_) {
    wire::Range& front = ranges_.front();
    const wire::Offset passed = std::min(front.end, in_order_);
    waiting_bytes_ -= passed - front.begin;
    front.begin = passed;
    if (front.size() != 0) {
      const Bytes page = page_from(in_order_);
      return page.first(std::min<std::uint64_t>(page.size(), front.size()));
    }
    ranges_.erase(ranges_.begin());
  }
  const std::size_t done = ranges_.empty() ? pages_.size() : in_order_ / kPageBytes - first_page_;
  for (PagePool::Page* page : std::span(pages_).first(done)) {
    if (page == nullptr) continue;
    pool.give_back(*page);
    --pages_held_;
  }
  pages_.erase(pages_.begin(), pages_.begin() + static_cast<std::ptrdiff_t>(done));
  SENNIT_ASSERT(!ranges_.empty() || (waiting_bytes_ == 0 && pages_held_ == 0));
  first_page_ += done;
  return {};
}

void Reassembly::drop_waiting(PagePool& pool) {
  ranges_.clear();
  waiting_bytes_ = 0;
  next_waiting(pool);
}

}  // namespace sennit::reliable
