#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "sennit/buffers.hpp"
#include "sennit/memory_region.hpp"
#include "sennit/status.hpp"

namespace sennit::messaging {

/// Whether a range of this process's addresses can be read, or written, without a fault.
using PageProbe = bool (*)(Bytes range, bool for_writing);

/// Memory that peers may access: one or more pieces, which they name as one range that starts at `base`.
struct Region {
  std::vector<Bytes> pieces;
  std::uint64_t base = 0;
  std::uint64_t size = 0;
  /// Differs between two regions that had the same key, so that an RMA operation under way never moves on to the
  /// second.
  std::uint64_t serial = 0;
  Counter* write_counter = nullptr;
  Rights rights = Rights::none;
  /// Set for a sparse region, which has no `pieces` but `size` addresses from `sparse_start`, mapped or not.
  PageProbe probe = nullptr;
  std::uintptr_t sparse_start = 0;

  /// `out_of_bounds`, `access_denied` or ok.
  Errc check(std::uint64_t offset, std::uint64_t length, Rights needed) const;
  /// From `offset`, which is within bounds, to the end of its piece.
  Bytes at(std::uint64_t offset) const;
};

/// The regions of one domain, shared by its endpoints. Whoever changes it keeps their messengers still meanwhile.
class RegionTable {
 public:
  /// `options.key` is not looked at. Returns `invalid_argument` if the key is in use or the range passes 2^64.
  /// A sparse region needs `probe`.
  Status open(RegionKey key, IoVec memory, const RegionOptions& options, PageProbe probe = nullptr);
  /// Messengers look a region up anew for every piece of an RMA operation, so none touches the memory after this. What
  /// they have lent out is called back by `Transport::memory_deregistered`, which is the caller's to call.
  void close(RegionKey key);
  void set_write_counter(RegionKey key, Counter* counter);

  /// Null if there is none. Good until the table changes.
  const Region* find(RegionKey key) const {
    const auto found = regions_.find(key);
    return found == regions_.end() ? nullptr : &found->second;
  }
  /// Null also if the key has since passed to another region.
  const Region* find(RegionKey key, std::uint64_t serial) const {
    const Region* region = find(key);
    return region && region->serial == serial ? region : nullptr;
  }

  /// Calls `visit(region)` for each.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [key, region] : regions_) visit(region);
  }

 private:
  std::unordered_map<RegionKey, Region> regions_;
  std::uint64_t opened_ = 0;
};

}  // namespace sennit::messaging
