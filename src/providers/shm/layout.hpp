// What lies in shared memory. The other side may hold anything in it at any moment: read each value once, and check it.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/cache_line.hpp"
#include "sennit/status.hpp"

namespace sennit::shm {

/// The version of the shared layout. Raise it with every change to this file, to the frames of ring.hpp and record.hpp,
/// or to the handshake.
inline constexpr std::uint16_t kLayoutVersion = 13;

/// The distance in bytes between words that have different writers. It is two cache lines, since processors fetch them
/// in pairs.
inline constexpr std::size_t kApart = 2 * kCacheLine;

// The sizes are weighed in journal/shm-rings.md.
inline constexpr std::size_t kSmallRingBytes = (2 << 10) - 2 * kApart;
inline constexpr std::size_t kLargeRingBytes = 15 << 10;
inline constexpr std::size_t kMaxFrameBytes = 4864;
inline constexpr std::size_t kBlockBytes = 32 << 10;
inline constexpr std::size_t kBlocks = 64;
inline constexpr std::size_t kBouncePoolBytes = kBlocks * kBlockBytes;

/// The most pushed messages of a session whose fate their sender may have yet to learn.
inline constexpr std::uint32_t kPushWindow = 256;

enum class Ending : std::uint32_t {
  none,
  closed,      ///< This side has closed in good order. The frames in its ring are still to be delivered.
  reset,       ///< This side has given the session up. The frames in its ring are not to be delivered.
  left_epoch,  ///< This side lives on in another epoch. The frames in its ring are still to be delivered.
  aborted,     ///< This side has gone without closing, as in a crash. The frames in its ring are still to be delivered.
  dismissed,   ///< As `reset`, because the other side's incarnation has been replaced.
};

constexpr Errc reason_for(Ending ending) {
  if (ending == Ending::left_epoch) return Errc::revoked;
  if (ending == Ending::aborted) return Errc::peer_exited;
  if (ending == Ending::dismissed) return Errc::written_off;
  return ending == Ending::closed ? Errc::peer_closed : Errc::session_reset;
}

/// One side's half of a session. Only that side writes it, so its death at any instruction leaves nothing locked.
struct Side {
  // Seldom written, and so always in the other side's cache.
  /// A count that this side raises to make the other look at these words: to probe it, after `ending` is set, and about
  /// a copy.
  alignas(kApart) std::atomic<std::uint32_t> notices;
  /// The other side's `notices`, as this side last saw it. Copying it here answers a probe.
  std::atomic<std::uint32_t> echo;
  std::atomic<Ending> ending;
  /// 1 while this side polls the session, so that the other need not flag it in the doorbell page.
  std::atomic<std::uint32_t> polling;
  std::atomic<std::uint32_t> wants_room;  ///< 1 while this side must be notified when the other reads more of its ring.
  /// A bit for each size class of payload that this side would rather read straight from the other's private memory.
  std::atomic<std::uint32_t> single_copy_classes;
  /// The number of the flag that stands for this session among this side's `DoorbellFlags`.
  std::atomic<std::uint32_t> flag;
  /// 1 while this side has so many sessions that each peer should lend it only a few bounce blocks.
  std::atomic<std::uint32_t> high_fan_in;
  /// A count that this side raises to ask for a copy of bytes that it could not read from the other's private memory.
  /// `wanted_size` and `wanted_address` say which.
  std::atomic<std::uint32_t> copies_wanted, wanted_size;
  std::atomic<std::uint64_t> wanted_address;
  /// Set to the other side's `copies_wanted` once the bytes that it asked for are in this side's `Spill`.
  std::atomic<std::uint32_t> copies_made;
  /// A count that this side raises now and then while it waits with no receive posted, so that the other does not hold
  /// delivery ACKs back.
  std::atomic<std::uint32_t> ack_waits;
  /// 1 once an exit may take this side's private memory away, so that the other must ask for copies.
  std::atomic<std::uint32_t> memory_in_doubt;
  /// Goes with `copies_made`: 1 if the payload has gone, and nothing was copied.
  std::atomic<std::uint32_t> copy_lost;

  /// The position, in bytes since the session began, up to which this side has read the other's rings.
  alignas(kApart) std::atomic<std::uint64_t> consumed;
  /// How many pushed messages this side has read. It wraps.
  std::atomic<std::uint32_t> pushes_read;
  /// A bit for each of the latest of those, by its number, that is set unless it was placed as it arrived.
  std::array<std::atomic<std::uint64_t>, kPushWindow / 64> deferred_pushes;

  /// The frames that this side writes while few are unread. One that reaches the end goes on at the start.
  alignas(kApart) std::array<std::byte, kSmallRingBytes> small_ring;
};

/// The frames of one side that are not in its small ring. Here a frame never wraps: one that starts near the end runs
/// on into the slack after `kLargeRingBytes`. It has its pages to itself, so that they can be given back.
using LargeRing = std::array<std::byte, 20 << 10>;

/// Stores the value only if it differs, since any store takes the cache line away from the peer.
inline void update(std::atomic<std::uint32_t>& word, std::uint32_t value) {
  if (word.load(std::memory_order_relaxed) != value) word.store(value, std::memory_order_relaxed);
}

/// Where a side copies what the other cannot read by cross-memory attach. Most sessions never touch its pages. The
/// bounce pool would not do, since the frames behind the unread one may hold all of that.
using Spill = std::array<std::byte, 8 << 10>;

/// The shared memory of one session, with the connecting side first. It is made afresh, so nothing of an old session
/// can appear in it.
struct SessionMemory {
  std::array<Side, 2> sides;
  std::array<LargeRing, 2> large_rings;
  std::array<Spill, 2> spills;
};

/// Where all of an endpoint's peers mark the sessions that have work. Any of them can garble it, so it holds only
/// hints, and a probe repeats whatever was wiped.
struct DoorbellFlags {
  static constexpr std::uint32_t kFlags = (4 << 10) - kApart;

  std::atomic_ref<std::uint8_t> flag(std::uint32_t number) {
    return std::atomic_ref(reinterpret_cast<std::uint8_t*>(words.data())[number % kFlags]);
  }

  /// 0 while the endpoint is awake. While it sleeps, a number that differs for each sleep.
  alignas(kApart) std::atomic<std::uint64_t> sleep;
  /// A byte for each session, so that a plain store raises it. The endpoint scans them a word at a time.
  alignas(kApart) std::array<std::atomic<std::uint64_t>, kFlags / sizeof(std::uint64_t)> words;
};

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);
static_assert(sizeof(SessionMemory::sides) == 4 << 10);
static_assert(sizeof(LargeRing) >= kLargeRingBytes + kMaxFrameBytes);

}  // namespace sennit::shm
