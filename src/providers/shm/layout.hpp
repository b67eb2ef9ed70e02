// What lies in shared memory. The other side may hold anything in it at any moment: read each value once, and check it.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/cache_line.hpp"
#include "sennit/status.hpp"

namespace sennit::shm {

/// Raised with every change to this file, to the frames of ring.hpp and record.hpp, or to the handshake.
inline constexpr std::uint16_t kLayoutVersion = 7;

/// Processors fetch lines in pairs, so words with different writers are kept this far apart.
inline constexpr std::size_t kApart = 2 * kCacheLine;

// The sizes are weighed in journal/shm-rings.md.
inline constexpr std::size_t kRingBytes = 15 << 10;
inline constexpr std::size_t kMaxFrameBytes = 4864;
inline constexpr std::size_t kBlockBytes = 32 << 10;
inline constexpr std::size_t kBlocks = 64;
inline constexpr std::size_t kBouncePoolBytes = kBlocks * kBlockBytes;

enum class Ending : std::uint32_t {
  none,
  closed,      ///< What is in the ring still counts.
  reset,       ///< It does not.
  left_epoch,  ///< It does, and the peer lives on in another epoch.
};

constexpr Errc reason_for(Ending ending) {
  if (ending == Ending::left_epoch) return Errc::revoked;
  return ending == Ending::closed ? Errc::peer_closed : Errc::session_reset;
}

/// One side's half of a session. Only that side writes it, so its death at any instruction leaves nothing locked.
struct Side {
  // Seldom written, and so always in the other side's cache.
  alignas(kApart) std::atomic<std::uint32_t> notices;  ///< Raised to probe, after `ending` is set, and for a copy.
  std::atomic<std::uint32_t> echo;                     ///< The other side's `notices`, as last seen.
  std::atomic<Ending> ending;
  std::atomic<std::uint32_t> polling;     ///< This side looks at the session without being flagged.
  std::atomic<std::uint32_t> wants_room;  ///< This side must be told when `consumed` moves.
  /// A bit for each size class that this side would rather read from the other's private memory.
  std::atomic<std::uint32_t> single_copy_classes;
  std::atomic<std::uint32_t> flag;         ///< The session's flag in this side's doorbell bitmap.
  std::atomic<std::uint32_t> high_fan_in;  ///< This side has so many sessions that each should lend it few blocks.
  /// Raised to ask for a copy of bytes that this side could not read from the other's private memory, and which.
  std::atomic<std::uint32_t> copies_wanted, wanted_size;
  std::atomic<std::uint64_t> wanted_address;
  std::atomic<std::uint32_t> copies_made;  ///< The other side's `copies_wanted`, once its bytes are in our `Spill`.
  /// Raised now and then while this side waits with no receive posted, so that delivery ACKs are not held from it.
  std::atomic<std::uint32_t> ack_waits;

  alignas(kApart) std::atomic<std::uint64_t> consumed;  ///< How far this side has read the other's ring.

  /// A frame never wraps: one that starts near the end runs on into the slack.
  alignas(kApart) std::array<std::byte, kRingBytes + kMaxFrameBytes> ring;
};

/// A store would take the line out of the peer's cache even if it changed nothing.
inline void update(std::atomic<std::uint32_t>& word, std::uint32_t value) {
  if (word.load(std::memory_order_relaxed) != value) word.store(value, std::memory_order_relaxed);
}

/// Where a side copies what the other cannot read by cross-memory attach. Most sessions never touch its pages. The
/// bounce pool would not do, since the frames behind the unread one may hold all of that.
using Spill = std::array<std::byte, 8 << 10>;

/// Made afresh for each session, so nothing of an old one can appear in it. The side that connected comes first.
struct SessionMemory {
  std::array<Side, 2> sides;
  std::array<Spill, 2> spills;
};

/// Where all of an endpoint's peers mark the sessions that have work. Any of them can garble it, so it holds only
/// hints, and a probe repeats whatever was wiped.
struct DoorbellBitmap {
  static constexpr std::uint32_t kFlags = 64 * 64;

  alignas(kApart) std::atomic<std::uint64_t> sleep;   ///< 0 while awake; else it numbers the present sleep.
  alignas(kApart) std::atomic<std::uint64_t> groups;  ///< One bit for each word of `flags` that may have any set.
  alignas(kApart) std::array<std::atomic<std::uint64_t>, 64> flags;
};

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);
static_assert(sizeof(SessionMemory::sides) == 40 << 10);

}  // namespace sennit::shm
