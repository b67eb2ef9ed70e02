#include "messaging/rma/accumulator.hpp"

#include <atomic>

#include "base/strided_walk.hpp"
#include "messaging/memory/buffer.hpp"
#include "messaging/rma/atomics.hpp"

namespace sennit::messaging {
namespace {

std::uint64_t& word_at(const Region& region, std::uint64_t offset) {
  return *reinterpret_cast<std::uint64_t*>(region.at(offset).data());
}

bool is_aligned(const Accumulator::Target& target, std::uint64_t size, std::size_t element_bytes) {
  if (target.strides == nullptr) return target.region.is_aligned(target.offset, size, element_bytes);
  auto lengths = reinterpret_cast<std::uintptr_t>(target.region.at(target.offset).data()) | target.strides->run_bytes();
  for (const Dimension& level : target.strides->levels()) lengths |= static_cast<std::uintptr_t>(level.stride);
  return lengths % element_bytes == 0;
}

}  // namespace

Errc Accumulator::begin(const RegionTable& regions, const Target& target, std::uint64_t size) {
  if (!is_aligned(target, size, size_of(fields_.type))) return Errc::misaligned;
  if (!fields_.has_tally) return Errc::ok;
  const RegionKey key = fields_.tally_key;
  const Region* region = regions.find(key);
  if (region == nullptr) return regions.refusal_of(key);
  constexpr std::size_t kTallyBytes = sizeof(std::uint64_t);
  if (const Errc flaw = region->check(fields_.tally_offset, kTallyBytes, Rights::write); flaw != Errc::ok) return flaw;
  if (!region->is_aligned(fields_.tally_offset, kTallyBytes, kTallyBytes)) return Errc::misaligned;
  tally_serial_ = region->serial;
  // Such a tally is another accumulate's, or was never zeroed. To go on would drop every element in silence.
  const std::uint64_t done = std::atomic_ref(word_at(*region, fields_.tally_offset)).load();
  return done > size / size_of(fields_.type) ? Errc::invalid_argument : Errc::ok;
}

Errc Accumulator::apply(const RegionTable& regions, const Target& target, std::uint64_t position, ConstBytes bytes) {
  std::uint64_t* tally = nullptr;
  if (fields_.has_tally) {
    const RegionKey key = fields_.tally_key;
    const Region* region = regions.find(key, tally_serial_);
    if (region == nullptr) return regions.refusal_of(key);
    tally = &word_at(*region, fields_.tally_offset);
  }
  const std::size_t element_bytes = size_of(fields_.type);
  if (const std::size_t kept = position & (element_bytes - 1); kept != 0) {
    const std::size_t more = std::min(bytes.size(), element_bytes - kept);
    copy_bytes(&partial_[kept], bytes.first(more));
    if (kept + more != element_bytes) return Errc::ok;
    const Errc flaw = apply_elements(target, tally, position - kept, {partial_.data(), element_bytes});
    if (flaw != Errc::ok) return flaw;
    position += more;
    bytes = bytes.subspan(more);
  }
  const std::size_t whole = bytes.size() & ~(element_bytes - 1);
  copy_bytes(partial_.data(), bytes.subspan(whole));
  return apply_elements(target, tally, position, bytes.first(whole));
}

Errc Accumulator::apply_elements(const Target& target, std::uint64_t* tally, std::uint64_t position,
                                 ConstBytes values) const {
  const std::size_t element_bytes = size_of(fields_.type);
  const std::uint64_t end = position + values.size();
  if (tally != nullptr) {
    const std::uint64_t done = std::atomic_ref(*tally).load(std::memory_order_relaxed);
    if (done >= end / element_bytes) return Errc::ok;
    if (done * element_bytes < position) return Errc::invalid_argument;  // Somebody has set it back.
    values = values.subspan(done * element_bytes - position);
    position = done * element_bytes;
  }
  if (values.empty()) return Errc::ok;

  const Region& region = target.region;
  const Combiner combine(fields_.op, fields_.type);
  if (target.strides != nullptr) {
    std::byte* const first = region.at(target.offset).data();
    for_each_row(*target.strides, position, values.size(),
                 [&](const Row& row, std::size_t done) { combine(first, row, &values[done]); });
  } else {
    const Errc flaw = region.probe ? region.check(target.offset + position, values.size(), Rights::write) : Errc::ok;
    if (flaw != Errc::ok) return flaw;
    region.for_each_piece(target.offset + position, values.size(), [&](Bytes piece, std::size_t done) {
      combine(piece.data(), {.run_bytes = piece.size()}, &values[done]);
    });
  }
  if (tally != nullptr) std::atomic_ref(*tally).store(end / element_bytes, std::memory_order_release);
  return Errc::ok;
}

}  // namespace sennit::messaging
