// What the processes of one machine tell each other about remote peers: when one of them last probed a peer, and when
// a peer last proved to one of them that it is alive. With that, they take turns in probing a peer that they all wait
// for, and the peer answers a machine instead of each of its processes. They also mark themselves awake, so that any of
// them can answer that peer for all.
//
// It is a cache in memory that the processes share. Every note is one word, which holds a hash of what it is about and
// a time, and which is read and written with single relaxed operations. There is no lock, no owner and no role, so a
// process that is paused or killed holds up nobody. A note that is lost to a collision only costs a probe.
//
// Invariant: a proof is never later than the moment at which some process of this machine sent a packet that the peer
// then answered. All who share the memory must therefore share a clock and a network interface.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/time.hpp"

namespace sennit {

class SharedLiveness {
 public:
  /// The time that the functions which read a note return if there is none.
  static constexpr Time kUnknown = Time::min();
  /// Stands in place of an incarnation for whichever process is at the address.
  static constexpr std::uint64_t kAnyIncarnation = 0;

  /// When the processes that take turns in probing one peer last did so, and with what result.
  struct Turns {
    Time probed = kUnknown;  ///< When any of those processes last sent the peer a probe, padded or not.
    /// When any of them last sent the peer a padded probe, whose answer is a proof for them all.
    Time asked = kUnknown;
    Time answered = kUnknown;  ///< When the latest packet was sent that the peer has answered.
    /// Until when retries are put off, because the peer's last answer was late and so the next may be on its way.
    Time patient = kUnknown;
  };

  /// A process of this machine that was lately awake.
  struct Neighbour {
    using Age = std::chrono::duration<std::int64_t, std::ratio<16, 1000>>;
    static constexpr Age kOldest{255};
    static constexpr int kIncarnationBytes = 3;
    static std::uint32_t part_of(std::uint64_t incarnation) { return incarnation % (1U << 8 * kIncarnationBytes); }

    std::uint16_t port = 0;
    std::uint32_t incarnation = 0;  ///< The low three bytes of the process's incarnation.
    Age age{};                      ///< How long ago the process last marked itself awake, rounded up.
  };

  /// `words` is the shared memory: a few thousand words or more, all zero at first. It must outlive this object.
  explicit SharedLiveness(std::span<std::uint64_t> words) : words_(words) {}

  /// Records the times in `turns` for the peer, each unless a later one is recorded already.
  void note(const Address& peer, const Turns& turns);
  Turns turns(const Address& peer, Time now) const;

  void note_proof(const Address& peer, std::uint64_t incarnation, Time then) { write(key_of(peer, incarnation), then); }
  Time last_proof(const Address& peer, std::uint64_t incarnation, Time now) const {
    return std::min(read(key_of(peer, incarnation), now), now);
  }

  /// Records that the peer says it is behind, and advertises `gap`. `respite` returns what is left of that gap.
  void note_behind(const Address& peer, Duration gap, Time now);
  Duration respite(const Address& peer, Time now) const;

  /// A rate limit for all processes together: returns true once in each `gap`, and `burst` times at once after a rest.
  /// Processes that race may get a few more.
  bool admit_probe(Duration gap, int burst, Time now);

  void note_awake(std::uint16_t port, std::uint64_t incarnation, Time now);
  /// Lists the processes of this machine that were lately awake. `rotation` chooses where the list starts.
  std::vector<Neighbour> awake(std::uint64_t rotation, Time now) const;

 private:
  static constexpr std::size_t kMostNeighbours = 512;

  static std::uint64_t key_of(const Address& peer, std::uint64_t topic);
  std::atomic_ref<std::uint64_t> word_of(std::uint64_t key) const;
  void write(std::uint64_t key, Time time);
  Time read(std::uint64_t key, Time now) const;

  std::atomic_ref<std::uint64_t> mark_at(std::uint64_t place) const;

  /// The shared memory. It holds a hash table of the processes that are awake, and then a direct-mapped table of the
  /// other notes.
  std::span<std::uint64_t> words_;
};

}  // namespace sennit
