#pragma once

#include <cstdint>

#include "messaging/commons.hpp"
#include "messaging/region_table.hpp"

namespace sennit::messaging {

/// Sends what peers have read, straight from the region, and the results of their long fetching atomics.
class Replies {
 public:
  Replies(Commons& commons, const RegionTable& regions) : commons_(commons), regions_(regions) {}

  /// For a checked read of at least one byte.
  void add_read(Link& link, const AccessFields& access, std::uint64_t size, std::uint64_t serial);
  /// Returns where to put the result, or null if memory has run out.
  std::byte* add_result(Link& link, std::uint32_t request, std::size_t size);

  /// If a region has closed under its read, the record is the notice of that.
  bool next_record(Link& link, std::size_t room, OutRecord& record);
  void released(std::uint32_t id);
  void drop_all(Link& link);

 private:
  Reply* add(Link& link, std::uint32_t request, std::uint64_t size, const Buffer& result);
  void unlist(Link& link, Reply& reply);
  void retire_if_done(Reply& reply);

  Commons& commons_;
  const RegionTable& regions_;
  Slab<Reply> slab_;
};

}  // namespace sennit::messaging
