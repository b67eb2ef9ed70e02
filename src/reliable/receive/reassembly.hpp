// Puts one peer's stream back in order, as TCP's out-of-order queue does.
//
// Bytes that come in order are never copied here. Those that come ahead of a loss wait, by offset, in pages from one
// capped pool that all peers share. When that is empty they are dropped unacknowledged, and the sender repeats them.
//
// Invariant: each byte is delivered once and in order, and a byte that has been reported in a SACK block is never
// dropped while the session lasts (there is no reneging).
#pragma once

#include <array>
#include <vector>

#include "base/assert.hpp"
#include "base/pool.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The reassembly window in bytes: no grant reaches further beyond what has arrived in order.
inline constexpr std::uint64_t kMaxWindow = 4 << 20;

class PagePool {
 public:
  static constexpr std::size_t kPageBytes = 4096;
  using Page = std::array<std::byte, kPageBytes>;

  explicit PagePool(std::size_t most_bytes) : most_pages_(most_bytes / kPageBytes) {}

  /// Lends a page, or returns null if none is left. The last third of the pool is kept for streams that hold few pages,
  /// so that one dead peer cannot take all.
  Page* take(std::size_t held_already) {
    const std::size_t most = held_already < kFewPages ? most_pages_ : most_pages_ * 2 / 3;
    return pages_.lent() < most ? &pages_.take() : nullptr;
  }
  void give_back(Page& page) { pages_.give_back(page); }
  std::size_t lent_bytes() const { return pages_.lent() * kPageBytes; }

 private:
  static constexpr std::size_t kFewPages = 16;

  Pool<Page> pages_;
  std::size_t most_pages_;
};

class Reassembly {
 public:
  enum class Kept : std::uint8_t { kept, duplicate, no_room };

  explicit Reassembly(wire::Offset start = 0) : in_order_(start) {}

  /// The offset before which every byte has arrived and been delivered.
  wire::Offset in_order() const { return in_order_; }
  /// The ranges that have arrived beyond a gap, and wait to be delivered.
  std::span<const wire::Range> ranges() const { return ranges_; }
  wire::Offset highest() const { return ranges_.empty() ? in_order_ : ranges_.back().end; }
  /// The offset `in_order` plus the number of bytes that wait beyond gaps.
  wire::Offset total() const { return in_order_ + waiting_bytes_; }

  /// Takes in bytes at `offset`. If they are next in order, calls `deliver(bytes)` for them and for all that waited
  /// behind them. Otherwise keeps a copy.
  template <class Deliver>
  Kept add(wire::Offset offset, ConstBytes bytes, PagePool& pool, Deliver deliver) {
    if (offset > in_order_) return keep(offset, bytes, pool);
    if (offset + bytes.size() <= in_order_) return Kept::duplicate;
    deliver(bytes.subspan(in_order_ - offset));
    in_order_ = offset + bytes.size();
    if (ranges_.empty()) [[likely]] {
      return Kept::kept;
    }
    for (ConstBytes next; !(next = next_waiting(pool)).empty(); in_order_ += next.size()) deliver(next);
    return Kept::kept;
  }

  /// Advances `in_order` over bytes that the caller delivers itself. Call it only while there is no gap.
  void pass(std::size_t bytes) {
    SENNIT_ASSERT(ranges_.empty());
    in_order_ += bytes;
  }

  /// Discards the bytes that wait beyond gaps, and returns their pages to the pool.
  void drop_waiting(PagePool& pool);

 private:
  Kept keep(wire::Offset offset, ConstBytes bytes, PagePool& pool);
  bool reserve(wire::Range range, PagePool& pool);
  /// Forgets what `in_order_` has passed, and returns the waiting bytes that start there, to the end of their page.
  ConstBytes next_waiting(PagePool& pool);
  Bytes page_from(wire::Offset offset) const;

  wire::Offset in_order_;
  /// The ranges that wait beyond gaps, in order of offset. They neither touch nor overlap.
  std::vector<wire::Range> ranges_;
  /// The pages that hold the waiting bytes, in order of offset from page number `first_page_`. Null within a gap.
  std::vector<PagePool::Page*> pages_;
  std::uint64_t first_page_ = 0;
  std::uint32_t waiting_bytes_ = 0;
  std::uint32_t pages_held_ = 0;
};

}  // namespace sennit::reliable
