// What the processes of one machine tell each other about remote peers: when one of them last probed a peer, and when
// a peer last proved to one of them that it is alive. With that, they take turns in probing a peer that they all wait
// for, and the peer answers a machine instead of each of its processes.
//
// It is a cache in memory that the processes share. Every note is one word, which holds a hash of what it is about and
// a time, and which is read and written with single relaxed operations. There is no lock, no owner and no role, so a
// process that is paused or killed holds up nobody. A note that is lost to a collision only costs a probe.
//
// Invariant: a proof is never later than the moment at which some process of this machine sent a packet that the peer
// then answered. All who share the memory must therefore share a clock and a network interface.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "sennit/address.hpp"
#include "sennit/time.hpp"

namespace sennit {

class SharedLiveness {
 public:
  /// What the readers return if there is no note.
  static constexpr Time kUnknown = Time::min();
  /// Stands for whichever incarnation is at the address.
  static constexpr std::uint64_t kAnyIncarnation = 0;

  /// The words must be zero at first, and outlive this.
  explicit SharedLiveness(std::span<std::uint64_t> words) : words_(words) {}

  void note_probe(const Address& peer, Time now) { write(key_of(peer, kProbe), now); }
  Time last_probe(const Address& peer, Time now) const { return read(key_of(peer, kProbe), now); }

  void note_proof(const Address& peer, std::uint64_t incarnation, Time then) {
    write(key_of(peer, incarnation), then);
    write(key_of(peer, kAnyIncarnation), then);
  }
  Time last_proof(const Address& peer, std::uint64_t incarnation, Time now) const {
    return read(key_of(peer, incarnation), now);
  }

  /// The share of this machine's keepalives that go unanswered by chance.
  float loss() const;
  void set_loss(float share);

 private:
  static constexpr std::uint64_t kProbe = ~kAnyIncarnation;

  static std::uint64_t key_of(const Address& peer, std::uint64_t topic);
  std::atomic_ref<std::uint64_t> word_of(std::uint64_t key) const;
  void write(std::uint64_t key, Time time);
  Time read(std::uint64_t key, Time now) const;

  std::span<std::uint64_t> words_;  ///< The first holds the loss, and the others are a direct-mapped table of notes.
};

}  // namespace sennit
