// The workload's kinds of message, and where a worker keeps every byte that the library may touch.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "sennit/limits.hpp"
#include "sennit/operation.hpp"

namespace sennit::chaos {

/// More than any of the library's pools and buffers holds by default.
inline constexpr std::size_t kDefaultHugePayload = 8 << 20;
/// The size of each buffer.
inline constexpr std::size_t kHugePayload = 24 << 20;
/// Twice what travels before a match by default, so that both protocols carry parts of one message.
inline constexpr std::size_t kLargePayload = 512 << 10;
inline constexpr std::size_t kMediumPayload = 8 << 10;
inline constexpr std::size_t kTooSmallReceive = 64;

/// A lane is a tag. One sequence numbers the messages to a rank in all lanes but `kOversized`.
enum Lane : std::uint8_t { kLeft, kRight, kUntagged, kPeeked, kOversized, kIntroduction, kLanes };
inline Tag tag_of(std::uint8_t lane) { return Tag{lane} << 56; }
/// Peeked messages carry their sequence number here, and their sender's incarnation as immediate data.
inline constexpr Tag kSequenceBits = 0xffffffff;

/// What a receive slot asks for, again and again.
struct Role {
  Lane lane;
  bool either_side = false;  ///< Ignores the bit that tells `kLeft` from `kRight`.
  bool any_source = false;
  std::size_t capacity = kHugePayload;

  bool takes_tiny() const { return lane == kLeft || lane == kRight || lane == kIntroduction; }
  bool takes(std::uint8_t other) const { return other == lane || (either_side && other == kRight); }
};
inline constexpr std::array<Role, 11> kRoles = {{{kLeft},
                                                 {kRight},
                                                 {kLeft, true},
                                                 {kLeft, true},
                                                 {kLeft, true},
                                                 {kLeft, true, true},
                                                 {kRight, false, true},
                                                 {kUntagged},
                                                 {kPeeked},
                                                 {kOversized, false, false, kTooSmallReceive},
                                                 {kIntroduction, false, true, kMediumPayload}}};
/// The one receive that a worker needs for `kLeft` and `kRight`.
inline constexpr std::uint8_t kEitherSideSlot = 2;
static_assert(kRoles[kEitherSideSlot].either_side && !kRoles[kEitherSideSlot].any_source);
inline constexpr std::uint8_t kUntaggedSlot = 7;
static_assert(kRoles[kUntaggedSlot].lane == kUntagged);
/// For half of the neighbours that slot is a multi-receive.
inline constexpr std::size_t kMultiReceiveBytes = 4 * kMediumPayload;

/// More than there are receives, so that messages come early.
inline constexpr std::size_t kSendSlots = 20;
inline constexpr std::size_t kCells = 3;
inline constexpr std::size_t kSharedCounters = 4;
/// What the owner adds to a shared counter. Peers add 1.
inline constexpr std::uint64_t kOwnersAddend = std::uint64_t{1} << 36;

inline constexpr std::size_t kAnnexBytes = 256 << 10;

inline constexpr std::size_t kPage = 4096;
struct alignas(kPage) Buffer : std::array<std::byte, kHugePayload> {};
struct alignas(8) Slate : std::array<std::byte, Limits::atomic_bytes> {};

/// The target of one peer's writes. The peer names each write in `guard` before it starts.
struct Cell {
  std::uint64_t guard;
  Buffer bytes;
};

/// The part of the region that only one peer uses.
struct Plot {
  std::uint64_t counter;
  Slate slate;
  std::array<Cell, kCells> cells;
};

/// The memory that stays registered.
inline constexpr std::size_t kMostNeighbours = 64;
struct Region {
  std::array<std::uint64_t, kSharedCounters> shared;
  std::array<Plot, kMostNeighbours> plots;
};

/// The local buffers for one peer. A receive slot uses its two in turn, so that one lies idle and can be watched.
struct Desk {
  std::array<std::array<Buffer, 2>, kRoles.size()> receives;
  std::array<Buffer, kSendSlots> sends;
  std::array<Buffer, kCells> writes, reads;
  std::array<std::byte, kAnnexBytes> visit;
  Slate slate;
};

/// Sparse: only the pages in use exist.
struct Memory {
  Region region;
  std::array<std::byte, kAnnexBytes> annex;
  std::array<Desk, kMostNeighbours> desks;
};

}  // namespace sennit::chaos
