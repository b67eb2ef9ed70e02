// Decides when a peer is next *asked* for anything: sent a repeated hello, a probe, a repeated grant or a keepalive.
//
// A timeout cannot tell a partition from a peer that is overloaded with probes, so no sender can choose its own pace.
// The receiver chooses it. In every ACK frame it advertises a *gap* that grows with the number of its peers, as RTCP's
// report interval grows with the group (RFC 3550, section 6.2). Until it has, we assume the gap of the whole job.
// A *hub* is a process whose gap is longer than promise P4 lets a peer go without a keepalive.
//
// A hub is asked by machines, and not by their processes. Those take turns, and share what they learn through
// `SharedLiveness`. The hub likewise asks one process of each machine, which answers for all in a roll call.
//
// Silence from many peers at once may be our own machine's overload, which more probes would keep up. So beyond a
// trickle, the probes and retries to all peers together must be paid for by answers (journal/collapse.md).
//
// Invariant: however long a hub is silent, a machine asks it at most four times a second, apart from a geometric
// back-off at the start and the last second before the deadline. journal/rate-contract.md derives the constants.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/rate_limit.hpp"
#include "transport/peer_table.hpp"
#include "transport/shared_liveness.hpp"

namespace sennit {

class RateContract {
 public:
  /// What is known of the job. The default, for a transport that needs no contract, leaves every gap at zero.
  struct Setting {
    const PeerTable* peers = nullptr;
    std::uint32_t job_size = 0;       ///< If the job has more processes than `peers` holds.
    std::uint32_t phantom_peers = 0;  ///< Added to the number of peers from which the advertised gap is computed.
    std::uint16_t own_port = 0;
    std::uint64_t own_incarnation = 0;
    /// That of the peer's open session, or `kAnyIncarnation`.
    std::function<std::uint64_t(PeerIndex)> incarnation_of{};
    /// Called once, when sharing first matters. It may return null.
    std::function<SharedLiveness*()> open_shared{};
    /// No keepalive is ever lost, so one that is unanswered is not repeated any sooner. True of shared memory.
    bool lossless = false;
  };

  /// When a watched peer was last known to be alive. A *proof* is the time at which a packet left that it answered.
  struct Evidence {
    Time own_proof;    ///< From an answer to this process.
    Time proof;        ///< The later of that and of the proofs of other processes, as far as they count.
    Duration silence;  ///< How long we have been awake since `proof`.
    Duration unread;   ///< How far we are behind with our reading.
  };

  RateContract(Duration deadline, Setting setting) : deadline_(deadline), setting_(std::move(setting)) {}

  // As a receiver.

  /// The peer has shown that it holds the job's key, and may ask us things until `forget`.
  void meet(PeerIndex peer);
  void forget(PeerIndex peer);
  Duration advertised_gap() const { return kGapPerPeer * peers_met_; }
  /// How many copies to send of the answer to a retry. Where the peer may try only seldom, loss must not take them all.
  int copies_of_answer(PeerIndex peer, Time now);

  // As a sender.

  void take_advertised(PeerIndex peer, Duration gap);
  /// Answers are taking `lag` longer than on idle machines. `lossy`: data has lately been lost.
  void set_conditions(Duration lag, bool lossy) { lag_ = lag, lossy_ = lossy; }
  /// Whether a timer may probe now for what has been unanswered `since` then. If so, the probe is counted as sent.
  bool admit_probe(PeerIndex peer, Time since, Time now);
  /// Counts a packet that asks for an answer.
  void sent_probe(PeerIndex peer, bool padded, Time now);
  /// Also brings `retrying` up to date.
  Time keepalive_due(PeerIndex peer, const Evidence& evidence, Time now);
  /// Counts a keepalive that is due. Returns false for a retry that must be left out, because there are thousands.
  bool admit_keepalive(PeerIndex peer, const Evidence& evidence, Time now);
  /// Whether the peer's proof is overdue although it has been asked, so that the next probe is a *retry*.
  bool retrying(PeerIndex peer) { return records_[peer].retrying; }
  /// The peer has answered what we sent `then`. `padded`: in packets large enough to prove that data can pass.
  void answered(PeerIndex peer, Time then, bool padded, Time now);
  /// Some peer has answered a packet for the first time. That pays for two probes, which is enough at 30% loss each
  /// way.
  void earn_probes() { probe_budget_.add(2); }
  /// The peer has answered with a roll call of its machine.
  void machine_answered(PeerIndex peer, Time then, Time now);
  /// No peer is watched any more.
  void forget_machines() { machines_ = {}; }

  // With the other processes of this machine.

  /// Null unless the peer is a hub.
  SharedLiveness* shared_for(PeerIndex peer) { return peers_gap(peer) > longest_interval() ? open_shared() : nullptr; }
  /// If the peer is a hub, this process appears in its machine's roll calls for as long as that hub may rely on them.
  void join_roll_call(PeerIndex peer, Time now);
  /// Renews our mark for the roll call, if `next_mark` has come.
  void mark_awake(Time now);
  Time next_mark() const { return next_mark_; }
  Time neighbours_proof(PeerIndex peer, Time now);
  /// The latest proof of another process that counts as ours. It is bounded, since a path can fail for one port alone.
  Time vouching_ends(PeerIndex peer, Time own_proof, Time now);

  /// The range of the silence after which a keepalive is sent.
  Duration shortest_interval() const { return deadline_ / 16; }
  Duration longest_interval() const { return deadline_ / 6; }

 private:
  using Turns = SharedLiveness::Turns;

  static constexpr Duration kGapPerPeer = std::chrono::microseconds(2500);
  static constexpr int kTickBits = 20;

  struct Record {
    std::uint32_t asked : kTickBits = 0;  ///< When this process last asked, in ticks that wrap after 9 minutes.
    std::uint32_t gap_root : 8 = 0;       ///< The square root of the advertised milliseconds, rounded up; else 0.
    std::uint32_t met : 1 = 0;            ///< The peer counts towards the gap that we advertise.
    std::uint32_t retrying : 1 = 0;
    std::uint32_t patient = 0;  ///< As in `Turns`, in the same ticks, which here wrap after 25 days.
  };

  /// The silence after which there is nothing to lose by asking often.
  Duration last_resort() const { return deadline_ - deadline_ / 8; }
  SharedLiveness* open_shared();
  Duration peers_gap(PeerIndex peer);
  Duration gap(PeerIndex peer) { return std::max(peers_gap(peer), advertised_gap()); }
  Time last_asked(PeerIndex peer, Time now);
  /// Our turns with the peer's machine. Null unless we are a hub, and the peer is not a far larger one.
  Turns* machine_of(PeerIndex peer);
  /// Null also if that machine's last roll call left the peer out, so that it must be asked for itself.
  Turns* machine_that_lists(PeerIndex peer, const Evidence& evidence);
  /// Ours, and those of our neighbours if the peer is a hub.
  Turns turns_with(PeerIndex peer, Time now);
  /// The turns of all who ask on our behalf, or on the peer's.
  Turns turns_with(PeerIndex peer, const Evidence& evidence, Time now);
  /// The next value of `Turns::patient`, when an answer comes now to what was sent `then`.
  Time patience_after(Time patient, Time then, Time now) const;

  Duration deadline_;
  Setting setting_;
  SharedLiveness* shared_ = nullptr;
  PerPeer<Record> records_;
  std::map<decltype(Address::ip), Turns> machines_;
  std::uint32_t peers_met_ = setting_.phantom_peers;
  Duration lag_{};
  bool lossy_ = false;
  bool lost_keepalive_ = false;  ///< A retry has been answered promptly, so what went before it was lost and not late.
  Time next_mark_ = kNever, marks_end_{};
  // To all peers together.
  RateLimit retries_{std::chrono::microseconds(500), 64};
  RateLimit probe_budget_{std::chrono::milliseconds(10), 64};
  RateLimit copies_{std::chrono::milliseconds(5), 64};
};

}  // namespace sennit
