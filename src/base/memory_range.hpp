// Ranges of a process's addresses, and telling one that it could own from one that is surely the caller's mistake.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace sennit {

/// The addresses from `begin` up to `end`. The default is all of them.
struct AddressRange {
  std::uintptr_t begin = 0, end = UINTPTR_MAX;

  bool is_everything() const { return begin == 0 && end == UINTPTR_MAX; }
  bool overlaps(std::span<const std::byte> bytes) const {
    const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
    return !bytes.empty() && start < end && begin < start + bytes.size();
  }
};

/// No process has so many bytes of address space, even with five levels of page tables. A negative size is above it.
inline constexpr std::uint64_t kAddressSpaceBytes = std::uint64_t{1} << 56;

/// Whether the range has bytes at a null pointer, or more than any process has.
template <class Byte>
bool is_impossible(std::span<Byte> range) {
  const auto start = reinterpret_cast<std::uintptr_t>(range.data());
  // Nearly every range is shorter than the distance from address 0 to its start, and costs this one comparison.
  if (range.size() < start) [[likely]] {
    return false;
  }
  return (start == 0 && !range.empty()) || range.size() >= kAddressSpaceBytes;
}

template <class Piece>
bool has_impossible_piece(std::span<const Piece> pieces) {
  return pieces.size() == 1 ? is_impossible(pieces[0])
                            : std::ranges::any_of(pieces, [](const Piece& piece) { return is_impossible(piece); });
}

}  // namespace sennit
