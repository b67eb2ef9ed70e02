#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "messaging/matching/receive.hpp"
#include "messaging/memory/slab.hpp"

namespace sennit::messaging {

/// Finds a posted receive by its context, for `cancel`. Posting and matching usually do nothing for it, so a search
/// walks all receives. But repeated long walks, as when a large exchange fails, are replaced by a table.
///
/// Invariant: the table holds every receive that is still posted and whose `order` is below `listed_before_`.
class ContextIndex {
 public:
  explicit ContextIndex(const Slab<Receive>& receives) : receives_(receives) {}

  /// The earliest posted receive with this context, or null. `next_order` is the `order` that the next one will get.
  Receive* earliest(const void* context, std::uint64_t next_order);
  /// Call when a receive has been posted. A new table follows the posts until they have cost as much as it did.
  void note_posted(const Receive& receive) {
    if (receive.order < follows_until_) [[unlikely]]
      list(receive);
  }

 private:
  using Key = std::pair<std::uintptr_t, std::uint64_t>;  ///< A receive's context and order.

  Receive* look_up(const void* context);
  Receive* walk(const void* context) const;
  void list(const Receive& receive);
  void list_all(std::uint64_t next_order);

  const Slab<Receive>& receives_;
  /// The slots of the receives that were posted when the table was made. One that has ended stays until it is met.
  std::map<Key, std::uint32_t> table_;
  std::uint64_t listed_before_ = 0;  ///< The `order` of the first receive that the table has missed.
  std::uint64_t follows_until_ = 0;  ///< The `order` from which `note_posted` does nothing.
  int long_walks_ = 0;               ///< How many long walks there have been since then.
};

}  // namespace sennit::messaging
