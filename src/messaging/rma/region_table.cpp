#include "messaging/rma/region_table.hpp"

#include <algorithm>
#include <utility>

#include "messaging/memory/buffer.hpp"

namespace sennit::messaging {

Errc Region::check_range(std::uint64_t offset, std::uint64_t length, Rights needed) const {
  if ((static_cast<unsigned>(needed) & ~static_cast<unsigned>(rights)) != 0) return Errc::access_denied;
  return offset < base || offset - base > size || length > size - (offset - base) ? Errc::out_of_bounds : Errc::ok;
}

Errc Region::check(std::uint64_t offset, std::uint64_t length, Rights needed) const {
  if (const Errc flaw = check_range(offset, length, needed); flaw != Errc::ok || probe == nullptr) return flaw;
  const bool for_writing = (static_cast<unsigned>(needed) & static_cast<unsigned>(Rights::write)) != 0;
  return probe(at(offset).first(std::min(length, kLongestProbe)), for_writing) ? Errc::ok : Errc::out_of_bounds;
}

Errc Region::check(std::uint64_t offset, const Strides& strides, Rights needed) const {
  const Errc flaw = check_range(offset + strides.lowest_offset(), strides.extent_bytes(), needed);
  return flaw == Errc::ok && pieces.size() != 1 ? Errc::unsupported : flaw;
}

Bytes Region::at(std::uint64_t offset) const {
  offset -= base;
  if (probe == nullptr) return piece_at(pieces, offset);
  return {reinterpret_cast<std::byte*>(sparse_start + offset), size - offset};  // NOLINT(performance-no-int-to-ptr)
}

Status RegionTable::open(RegionKey key, IoVec memory, const RegionOptions& options, PageProbe probe) {
  Region region{.pieces = {memory.pieces().begin(), memory.pieces().end()},
                .base = options.base,
                .size = memory.size_bytes(),
                .serial = ++opened_,
                .write_counter = options.write_counter,
                .rights = options.rights,
                .key_is_chosen = options.key.has_value()};
  if (options.sparse) {
    region.probe = probe;
    region.sparse_start = reinterpret_cast<std::uintptr_t>(region.pieces.front().data());
    region.pieces.clear();
    if (region.sparse_start + region.size < region.sparse_start) return Errc::invalid_argument;
    region.size = std::min<std::uint64_t>(region.size, PTRDIFF_MAX);  // No object is larger, and no span may be.
  }
  if (region.base + region.size < region.base) return Errc::invalid_argument;
  closed_keys_.region_opens(regions_.size() + 1);
  return regions_.try_emplace(key, std::move(region)).second ? Errc::ok : Errc::invalid_argument;
}

void RegionTable::close(RegionKey key, ClosedKeys::Cause cause) {
  if (regions_.erase(key) != 0) closed_keys_.add(key, cause);
}

void RegionTable::mark_as_lent(RegionKey key) { regions_.at(key).is_lent = true; }

void RegionTable::close_lent_and_all_in(AddressRange range) {
  const std::size_t closed = std::erase_if(regions_, [&](const auto& entry) {
    const bool closes =
        entry.second.is_lent || range.is_everything() ||
        std::ranges::any_of(entry.second.pieces, [range](Bytes piece) { return range.overlaps(piece); });
    if (closes) closed_keys_.add(entry.first, ClosedKeys::Cause::exit);
    return closes;
  });
  has_lost_regions_ |= closed != 0;
}

Errc RegionTable::refusal_of(RegionKey key) const {
  return suspended_ || has_lost_regions_ ? closed_keys_.refusal_at_exit() : closed_keys_.refusal_of(key);
}

void RegionTable::set_write_counter(RegionKey key, Counter* counter) {
  if (const auto found = regions_.find(key); found != regions_.end()) found->second.write_counter = counter;
}

}  // namespace sennit::messaging
