#pragma once

#include <atomic>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "base/memory_range.hpp"
#include "messaging/rma/closed_keys.hpp"
#include "sennit/buffers.hpp"
#include "sennit/memory_region.hpp"
#include "sennit/status.hpp"

namespace sennit::messaging {

/// Whether a range of this process's addresses can be read, or written, without a fault.
using PageProbe = bool (*)(Bytes range, bool for_writing);

/// Memory that peers may access: one or more pieces, which they name as one range that starts at `base`.
struct Region {
  /// The most bytes of a sparse region that one `check` probes. A probe faults its pages in, which takes some
  /// milliseconds for this many, and no peer is answered meanwhile.
  static constexpr std::uint64_t kLongestProbe = 16 << 20;

  std::vector<Bytes> pieces;
  std::uint64_t base = 0;
  std::uint64_t size = 0;
  /// A number that no other region of the table has had, so that an RMA operation under way notices if its key is
  /// reused.
  std::uint64_t serial = 0;
  Counter* write_counter = nullptr;
  Rights rights = Rights::none;
  bool is_lent = false;  ///< Whether an exit may free the memory without closing the region.
  bool key_is_chosen = false;
  /// Checks whether pages are mapped. It is set only for a sparse region, which has no `pieces` but `size` addresses
  /// from `sparse_start`.
  PageProbe probe = nullptr;
  std::uintptr_t sparse_start = 0;

  /// Whether a peer may access this range with the `needed` rights: `ok`, `out_of_bounds` or `access_denied`.
  /// In a sparse region, what lies beyond the first `kLongestProbe` bytes must be checked again before it is touched.
  Errc check(std::uint64_t offset, std::uint64_t length, Rights needed) const;
  /// As `check`, but it probes nothing.
  Errc check_range(std::uint64_t offset, std::uint64_t length, Rights needed) const;
  /// The contiguous bytes from `offset`, which must be within bounds, to the end of the piece that contains it.
  Bytes at(std::uint64_t offset) const;
  /// As `check`, for an array whose first element is at `offset`. It is `unsupported` unless the region is one piece.
  Errc check(std::uint64_t offset, const Strides& strides, Rights needed) const;

  /// Calls `visit(piece, bytes_before_it)` for each contiguous part of a range that is within bounds.
  template <class Visit>
  void for_each_piece(std::uint64_t offset, std::uint64_t length, Visit visit) const {
    for (std::uint64_t done = 0; done < length;) {
      Bytes piece = at(offset + done);
      piece = piece.first(std::min<std::uint64_t>(piece.size(), length - done));
      visit(piece, done);
      done += piece.size();
    }
  }
  /// Whether each such part begins and ends at a multiple of `element_bytes`, which is a power of two.
  bool is_aligned(std::uint64_t offset, std::uint64_t length, std::size_t element_bytes) const {
    std::uintptr_t ends = 0;
    for_each_piece(offset, length, [&](Bytes piece, std::uint64_t) {
      ends |= reinterpret_cast<std::uintptr_t>(piece.data()) | piece.size();
    });
    return (ends & (element_bytes - 1)) == 0;
  }
};

/// The regions of one domain, shared by its endpoints. While it is being changed, none of their messengers may run.
class RegionTable {
 public:
  /// Registers memory under `key`, which counts as chosen if `options.key` is set. Returns `invalid_argument` if the
  /// key is in use or the range passes 2^64. A sparse region needs `probe`.
  Status open(RegionKey key, IoVec memory, const RegionOptions& options, PageProbe probe = nullptr);
  /// Removes the region. No messenger or transport touches its memory afterwards.
  void close(RegionKey key, ClosedKeys::Cause cause = ClosedKeys::Cause::program);
  void mark_as_lent(RegionKey key);
  /// For an exit: removes the lent regions, and those that have a piece in the range. A sparse region has none, and
  /// otherwise goes only with everything.
  void close_lent_and_all_in(AddressRange range);
  /// Whether a key that `find` does not find may be that of a region which an exit has removed.
  bool has_lost_regions() const { return has_lost_regions_; }
  bool empty() const { return regions_.empty(); }
  /// Whether `find` has ever found a region for a peer. Any thread may ask at any time.
  bool has_been_accessed() const { return has_been_accessed_.load(std::memory_order_relaxed); }
  /// While the table is suspended, `find` finds nothing.
  void set_suspended(bool suspended) { suspended_ = suspended; }
  bool suspended() const { return suspended_; }
  void set_write_counter(RegionKey key, Counter* counter);

  /// The region with this key, or null. The pointer is good until the table changes.
  const Region* find(RegionKey key) const {
    const auto found = regions_.find(key);
    if (found == regions_.end() || suspended_) return nullptr;
    has_been_accessed_.store(true, std::memory_order_relaxed);
    return &found->second;
  }
  /// The region with this key and serial number, or null if it has been closed, even if the key is in use again.
  const Region* find(RegionKey key, std::uint64_t serial) const {
    const Region* region = find(key);
    return region && region->serial == serial ? region : nullptr;
  }

  ClosedKeys& closed_keys() { return closed_keys_; }
  const ClosedKeys& closed_keys() const { return closed_keys_; }
  /// Why an access fails whose region `find` has not found.
  Errc refusal_of(RegionKey key) const;

 private:
  std::unordered_map<RegionKey, Region> regions_;
  ClosedKeys closed_keys_;
  std::uint64_t opened_ = 0;
  bool suspended_ = false, has_lost_regions_ = false;
  mutable std::atomic<bool> has_been_accessed_ = false;
};

}  // namespace sennit::messaging
