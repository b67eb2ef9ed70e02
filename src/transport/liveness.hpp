// When a silent peer counts as dead (P4). Every transport keeps one of these, and supplies only the probes.
//
// A watched peer is left alone while it has proved that it is alive within a quiet period. After that it is probed,
// more often as the deadline nears, so that heavy loss never looks like death. A peer that nothing waits for drops out
// of the watch at its next check, and then costs no time at all.
#pragma once

#include <cstdint>

#include "base/random.hpp"
#include "base/timer_heap.hpp"
#include "transport/awake_clock.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

class Liveness {
 public:
  /// Whether a peer has thousands to answer, whose probes together would bury it (journal/gathers.md).
  enum class Overloaded {
    no,
    perhaps,  ///< Only its silence says so, which a cut would too. It is spared while no lull could matter yet.
    yes,      ///< It is probed at most once a second until the last stretch before the deadline.
  };

  class Subject {
   public:
    virtual ~Subject() = default;
    /// Whether anything depends on the peer.
    virtual bool needs(PeerIndex peer) const = 0;
    /// Ask the peer for a sign of liveness.
    virtual void probe(PeerIndex peer, Time now) = 0;
    virtual Overloaded overloaded(PeerIndex, Time) const { return Overloaded::no; }
    /// The deadline has passed. The peer is no longer watched.
    virtual void give_up(PeerIndex peer, Time now) = 0;
  };

  Liveness(Duration deadline, std::uint64_t seed) : deadline_(deadline), random_(seed) {}

  bool watching(PeerIndex peer) const {
    const std::uint32_t* proof = proofs_.find(peer);
    return proof != nullptr && *proof != kUnwatched;
  }
  /// Starts the peer's clock, unless it is running.
  void watch(PeerIndex peer, Time now);
  /// The peer was alive at `then`: it has answered something that we sent at that time, however long ago.
  void alive_at(PeerIndex peer, Time then);
  /// How long ago a watched peer last proved that it is alive.
  Duration silence(PeerIndex peer, Time now) const;
  /// Whether the peer has been silent for three quarters of a quiet period, when its first probe may go.
  bool probe_due(PeerIndex peer, Time now) const { return silence(peer, now) > deadline_ / 8; }
  /// Probes and gives up as due. Call it after taking in what has arrived.
  void run(Time now, Subject& subject);
  Time next_deadline() const { return checks_.next_deadline(); }
  /// Whether we have been awake for a whole deadline of a trouble that has lasted this long.
  bool past_deadline(Duration trouble, Time now) const;

 private:
  static constexpr std::uint32_t kUnwatched = 0;

  void check(PeerIndex peer, Time now, Subject& subject);
  Duration gap_after(Duration silence, Overloaded overloaded);
  Duration quiet_period() const { return deadline_ / 6; }

  Duration deadline_;
  AwakeClock clock_{deadline_ / 32};
  Random random_;
  Time now_{};                     ///< When a watch last began or was checked.
  PerPeer<std::uint32_t> proofs_;  ///< The last proof of liveness in wrapping milliseconds, made odd; or `kUnwatched`.
  TimerHeap<PeerIndex> checks_;    ///< Exactly one entry for each watched peer.
};

}  // namespace sennit
