#include "messaging/rma/region_table.hpp"

#include <utility>

#include "messaging/memory/buffer.hpp"

namespace sennit::messaging {

Errc Region::check(std::uint64_t offset, std::uint64_t length, Rights needed) const {
  if ((static_cast<unsigned>(needed) & ~static_cast<unsigned>(rights)) != 0) return Errc::access_denied;
  if (offset < base || offset - base > size || length > size - (offset - base)) return Errc::out_of_bounds;
  return Errc::ok;
}

Bytes Region::at(std::uint64_t offset) const { return piece_at(pieces, offset - base); }

Status RegionTable::open(RegionKey key, IoVec memory, const RegionOptions& options) {
  Region region{.pieces = {memory.pieces().begin(), memory.pieces().end()},
                .base = options.base,
                .size = memory.size_bytes(),
                .serial = ++opened_,
                .write_counter = options.write_counter,
                .rights = options.rights};
  if (region.base + region.size < region.base) return Errc::invalid_argument;
  return regions_.try_emplace(key, std::move(region)).second ? Errc::ok : Errc::invalid_argument;
}

void RegionTable::close(RegionKey key) { regions_.erase(key); }

void RegionTable::set_write_counter(RegionKey key, Counter* counter) {
  if (const auto found = regions_.find(key); found != regions_.end()) found->second.write_counter = counter;
}

}  // namespace sennit::messaging
