#include "sennit/strides.hpp"

#include <fmt/core.h>

#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "base/copy_once.hpp"
#include "base/memory_range.hpp"
#include "base/strided_walk.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

/// Multiplies, and gives `kAddressSpaceBytes` for any product that reaches it.
std::uint64_t capped_product(std::uint64_t a, std::uint64_t b) {
  std::uint64_t product = 0;
  return __builtin_mul_overflow(a, b, &product) ? kAddressSpaceBytes : std::min(product, kAddressSpaceBytes);
}

std::uint64_t magnitude(std::ptrdiff_t stride) {
  return stride < 0 ? -static_cast<std::uint64_t>(stride) : static_cast<std::uint64_t>(stride);
}

Strides checked(const std::optional<Strides>& strides) {
  if (strides) return *strides;
  throw Error(Errc::invalid_argument,
              fmt::format("a strided array must fit in memory, and have gaps in at most {} dimensions; check its "
                          "counts and strides, or copy it",
                          Limits::dimensions));
}

/// The processor's own prefetcher follows no stride from page to page (journal/strides.md).
constexpr std::ptrdiff_t kRunsAhead = 16;

/// Copies runs of `kMove` to twice as many bytes with one or two moves of a fixed size, which may overlap. If `kMove`
/// is 0 they may have any length.
template <std::size_t kMove, bool kIsExact>
void copy_runs(std::byte* to, std::ptrdiff_t to_stride, const std::byte* from, std::ptrdiff_t from_stride,
               std::size_t run_bytes, std::size_t runs) {
  const bool is_scatter = from_stride == static_cast<std::ptrdiff_t>(run_bytes);
  const std::ptrdiff_t stride = is_scatter ? to_stride : from_stride;
  auto ahead = reinterpret_cast<std::uintptr_t>(is_scatter ? to : from) + kRunsAhead * stride;
#pragma GCC unroll 4
  for (std::ptrdiff_t run = 0; run != static_cast<std::ptrdiff_t>(runs); ++run) {
    __builtin_prefetch(reinterpret_cast<const void*>(ahead));  // NOLINT(performance-no-int-to-ptr): it may lie beyond.
    ahead += stride;
    std::byte* const target = to + run * to_stride;
    const std::byte* const source = from + run * from_stride;
    if (is_scatter && (kMove == 0 || !kIsExact)) {  // The target may be a region.
      copy_once(target, source, run_bytes);
      continue;
    }
    std::memcpy(target, source, kMove != 0 ? kMove : run_bytes);
    if (!kIsExact) std::memcpy(target + run_bytes - kMove, source + run_bytes - kMove, kMove);
  }
}

// A call of `memcpy` would cost several times as much as the moves of a short run.
auto copier_for(std::size_t run_bytes) {
  static constexpr std::array kExact{copy_runs<1, true>,  copy_runs<2, true>,  copy_runs<4, true>, copy_runs<8, true>,
                                     copy_runs<16, true>, copy_runs<32, true>, copy_runs<64, true>};
  static constexpr std::array kTwice{copy_runs<1, false>, copy_runs<2, false>,  copy_runs<4, false>,
                                     copy_runs<8, false>, copy_runs<16, false>, copy_runs<32, false>};
  if (run_bytes > 64) return copy_runs<0, true>;
  const std::size_t power = std::bit_width(run_bytes) - 1;
  return std::has_single_bit(run_bytes) ? kExact[power] : kTwice[power];
}

}  // namespace

Strides::Strides(std::size_t element_bytes, std::span<const Dimension> dimensions)
    : Strides(checked(if_valid(element_bytes, dimensions))) {}

std::optional<Strides> Strides::if_valid(std::size_t element_bytes, std::span<const Dimension> dimensions) {
  Strides strides;
  std::uint64_t size = capped_product(element_bytes, 1), extent = size;
  for (const Dimension& each : dimensions) size = capped_product(size, each.count);
  if (size == 0) return strides;
  if (size == kAddressSpaceBytes) return std::nullopt;
  strides.size_bytes_ = size;
  strides.run_bytes_ = element_bytes;
  for (auto each = dimensions.rbegin(); each != dimensions.rend(); ++each) {
    const auto [count, stride] = *each;
    if (count == 1) continue;
    const std::uint64_t reach = capped_product(count - 1, magnitude(stride));
    extent += reach;
    if (extent >= kAddressSpaceBytes) return std::nullopt;
    if (stride < 0) strides.lowest_offset_ -= static_cast<std::ptrdiff_t>(reach);
    Dimension* const inner = strides.level_count_ == 0 ? nullptr : &strides.levels_[strides.level_count_ - 1];
    if (inner == nullptr && stride == static_cast<std::ptrdiff_t>(strides.run_bytes_)) {
      strides.run_bytes_ *= count;
    } else if (inner != nullptr && stride == static_cast<std::ptrdiff_t>(inner->count) * inner->stride) {
      inner->count *= count;
    } else if (strides.level_count_ == Limits::dimensions) {
      return std::nullopt;
    } else {
      strides.levels_[strides.level_count_++] = *each;
    }
  }
  strides.extent_bytes_ = extent;
  return strides;
}

Strides Strides::in_elements(std::size_t element_bytes, std::span<const Dimension> dimensions) {
  std::array<Dimension, 4 * Limits::dimensions> in_bytes;
  bool fits = dimensions.size() <= in_bytes.size();
  for (std::size_t i = 0; fits && i < dimensions.size(); ++i) {
    in_bytes[i].count = dimensions[i].count;
    fits = !__builtin_mul_overflow(dimensions[i].stride, element_bytes, &in_bytes[i].stride);
  }
  return checked(fits ? if_valid(element_bytes, std::span(in_bytes).first(dimensions.size())) : std::nullopt);
}

std::ptrdiff_t Strides::offset_of(std::size_t position) const {
  SENNIT_ASSERT(position < size_bytes_);
  auto offset = static_cast<std::ptrdiff_t>(position % run_bytes_);
  for (std::size_t level = 0, rest = position / run_bytes_; rest != 0; rest /= levels_[level++].count)
    offset += static_cast<std::ptrdiff_t>(rest % levels_[level].count) * levels_[level].stride;
  return offset;
}

void Strides::gather(const void* first, std::size_t position, std::span<std::byte> to) const {
  SENNIT_ASSERT(position + to.size() <= size_bytes_);
  for_each_row(*this, position, to.size(), [&](const Row& row, std::size_t done) {
    copier_for(row.run_bytes)(&to[done], static_cast<std::ptrdiff_t>(row.run_bytes),
                              static_cast<const std::byte*>(first) + row.offset, row.stride, row.run_bytes, row.runs);
  });
}

void Strides::scatter(void* first, std::size_t position, std::span<const std::byte> from) const {
  SENNIT_ASSERT(position + from.size() <= size_bytes_);
  for_each_row(*this, position, from.size(), [&](const Row& row, std::size_t done) {
    copier_for(row.run_bytes)(static_cast<std::byte*>(first) + row.offset, row.stride, &from[done],
                              static_cast<std::ptrdiff_t>(row.run_bytes), row.run_bytes, row.runs);
  });
}

}  // namespace sennit
