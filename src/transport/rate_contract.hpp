// Decides when a peer is next asked for anything: a repeated hello, a probe timeout, a repeated grant or a keepalive.
//
// A timeout cannot tell a partition from a peer that is overloaded with probes, so no sender can choose its own pace.
// The receiver chooses it. In every ACK frame it advertises a *gap* that grows with the number of its peers, so that
// all of them together, each asking once in a gap, send it 400 packets a second. RTCP scales its report interval with
// the size of the group for the same reason (RFC 3550, section 6.2). Until a peer has advertised a gap, we assume the
// one that it would advertise if the whole job were talking to it.
//
// To *ask* is to send any of these ACK-eliciting packets. A *proof* is the time at which we sent a packet that the peer
// has answered, so the peer was alive after it. *Neighbours* are the other processes on this machine, and one *vouches*
// for a peer by sharing its proof. The *deadline* is the silence after which `Liveness` declares a peer dead.
//
// Two things may come sooner than the gap, and each is bounded whatever the size of the job.
//
// - A packet that has just gone unanswered was probably lost. Its probes back off geometrically towards the gap, and
//   the more steeply the longer the gap is.
// - Promise P4 (docs/promises.md) is that operations with a dead peer fail within 10 s, and that an outage shorter than
//   5 s fails nothing. It needs a proof every second or two, and a few tries for it on either side of a partition, more
//   of them the more is lost. That need belongs to the machine and not to each process. So a keepalive is due when
//
//       (time since this process asked) / gap  +  (time since this machine asked) / (what P4 needs)  reaches 1.
//
//   With a short gap, the first term makes every process ask for itself. With a long one, the processes of a machine
//   take turns, the one that has waited longest first, and each accepts the others' proofs (see `SharedLiveness`).
//   In the other direction, a process with thousands of peers asks each of their machines, and not each of them.
//
// journal/rate-contract.md derives the constants.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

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
    std::function<std::uint64_t(PeerIndex)> incarnation_of;
    /// Called once, when sharing first matters. It may return null.
    std::function<SharedLiveness*()> open_shared;
    /// No keepalive is ever lost, so one that is unanswered is not repeated any sooner. True of shared memory.
    bool lossless = false;
  };

  /// When a peer that the failure detector watches was last known to be alive.
  struct Evidence {
    Time own_proof;    ///< From an answer to this process.
    Time proof;        ///< The latest of that and of what neighbours have vouched.
    Duration silence;  ///< How long we have been awake since `proof`.
  };

  RateContract(Duration deadline, Setting setting) : deadline_(deadline), setting_(std::move(setting)) {}

  // As a receiver.

  /// The peer has shown that it holds the job's key, and may ask us things until `forget`.
  void meet(PeerIndex peer);
  void forget(PeerIndex peer);
  Duration advertised_gap() const { return kGapPerPeer * peers_met_; }

  // As a sender.

  void take_advertised(PeerIndex peer, Duration gap);
  /// What the endpoint's data has shown: answers take `lag` longer than on idle machines, and much is lost at random.
  void set_conditions(Duration lag, bool heavy_loss) { lag_ = lag, heavy_loss_ = heavy_loss; }
  /// Whether a timer may probe now for what has been unanswered `since` then. If so, the probe is counted as sent.
  /// `lossy`: packets have lately been lost, so loss is a likelier cause than overload.
  bool admit_probe(PeerIndex peer, Time since, bool lossy, Time now);
  /// A packet that had to go anyway serves as a probe too.
  void sent_probe(PeerIndex peer, Time now) { note_asked(peer, shared_for(peer), now); }
  /// `watched` is how many peers this process sends keepalives to.
  Time keepalive_due(PeerIndex peer, const Evidence& evidence, std::size_t watched, Time now);
  void sent_keepalive(PeerIndex peer, const Evidence& evidence, Time now);
  /// Whether the keepalive that was last sent follows one that went unanswered.
  bool keepalive_is_retry(PeerIndex peer) { return records_[peer].as_retry; }
  /// The peer has answered what we sent `then`. `padded`: in packets large enough to prove that data can pass.
  void proved_alive(PeerIndex peer, Time then, bool padded, Time now);
  /// The same for an answer that does not prove liveness, but shows how far the peer has got with its packets.
  void heard(PeerIndex peer, Time then, Time now);
  /// The peer has answered what we sent `then` for its whole machine.
  void machine_answered(PeerIndex peer, Time then);
  /// No peer is watched any more.
  void forget_machines() { machines_ = {}; }

  // With neighbours.

  /// Null unless the peer's gap is too long for each process to ask for itself.
  SharedLiveness* shared_for(PeerIndex peer);
  /// Tells neighbours that this process is awake, if they may have to answer the peer for it. Returns whether so.
  bool mark_awake(PeerIndex peer, Time now);
  Time neighbours_proof(PeerIndex peer, Time now);
  /// A path can fail for one port alone. So others' word stands in for our own proof only until then, which is up to
  /// two gaps later. Where the gap is short, it never does.
  Time vouching_ends(PeerIndex peer, Time own_proof) { return own_proof + 2 * (gap(peer) - proof_interval()); }

  /// No peer that answers is sent keepalives more often than this.
  Duration least_keepalive_interval() const { return deadline_ / 16; }

 private:
  static constexpr Duration kGapPerPeer = std::chrono::microseconds(2500);

  static constexpr int kTickBits = 20;

  struct Record {
    std::uint32_t asked : kTickBits = 0;  ///< When this process last asked, in ticks that wrap after 9 minutes.
    std::uint32_t gap_root : 8 = 0;       ///< The square root of the advertised milliseconds, rounded up; else 0.
    std::uint32_t met : 1 = 0;            ///< The peer counts towards the gap that we advertise.
    std::uint32_t unanswered : 1 = 0;     ///< No proof has arrived since it asked.
    std::uint32_t by_keepalive : 1 = 0;   ///< A keepalive awaits its answer, which may be a sample of the loss rate.
    std::uint32_t as_retry : 1 = 0;       ///< That keepalive followed an unanswered packet.
  };

  struct RemoteMachine {
    Time asked = SharedLiveness::kUnknown;
    Time proof = SharedLiveness::kUnknown;
    bool unanswered = false;
  };

  /// The last packet whose answer may prove a peer alive.
  struct Question {
    Time asked;
    /// No answer has arrived since. One to an earlier question will do: it shows that the peer is slow and not gone.
    bool unanswered = false;
    bool lagging = false;  ///< Answers are coming, and late. Asking faster would make them later.
  };

  SharedLiveness* open_shared();
  Duration peers_gap(PeerIndex peer);
  Duration gap(PeerIndex peer) { return std::max(peers_gap(peer), advertised_gap()); }
  /// Once others' word no longer counts for a peer, this process neither waits for their turns nor makes them wait.
  bool may_be_vouched(PeerIndex peer, const Evidence& evidence);
  SharedLiveness* shared_for(PeerIndex peer, const Evidence& evidence);
  /// Null unless this process has too many peers to ask each for itself, and not far fewer than the peer has.
  RemoteMachine* machine_of(PeerIndex peer);
  Question last_question(PeerIndex peer, const Evidence& evidence, Time now);
  Time last_asked(PeerIndex peer, Time now);
  Time machine_last_asked(PeerIndex peer, const SharedLiveness* shared, Time now);
  void note_asked(PeerIndex peer, SharedLiveness* shared, Time now);
  float loss() const { return shared_ != nullptr ? shared_->loss() : own_loss_; }

  /// What P4 needs of a machine: while its keepalives are answered, and when one is not.
  Duration proof_interval() const { return deadline_ / 6; }
  Duration retry_interval() const;
  /// Late answers slow the retries down. The more is lost, the less time there is to spare for that.
  Duration most_lag_allowance() const;
  double tries_needed() const;
  /// After this much silence, keepalives are sent as fast as in a small job. Either loss has begun too recently to be
  /// in the estimate, or the peer is about to be declared dead anyway.
  Duration last_resort() const { return deadline_ * 7 / 8; }

  Duration deadline_;
  Setting setting_;
  SharedLiveness* opened_ = nullptr;
  SharedLiveness* shared_ = nullptr;  ///< The same, once keepalives are shared.
  PerPeer<Record> records_;
  std::map<decltype(Address::ip), RemoteMachine> machines_;
  std::uint32_t peers_met_ = setting_.phantom_peers;
  float own_loss_ = 0;
  Duration lag_{};
  bool heavy_loss_ = false;
};

}  // namespace sennit
