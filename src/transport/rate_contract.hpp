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
// The processes of a machine share its link. While that is overloaded, each advertises a gap for all of them, so that
// the machine asks and is asked no more often than one process would be asked.
//
// A process that is *behind* with its reading widens its gap in proportion, up to two deadlines. It says that it is
// behind, as does one behind a long queue. If it is a hub, its peers *spare* it: they take its silence for overload and
// not for loss.
//
// Silence from many peers at once may be our own machine's overload, which more probes would keep up. So beyond a
// trickle, the probes and retries to all peers together must be paid for by answers (journal/collapse.md). Peers
// that are not in touch, such as the dead that a program waits for again, have a budget apart from those that are.
//
// A packet that is repeated sooner than the network's queues let one through only lengthens them. So probes, retries
// and the guesses of a path search are at least that wait apart: see `QueueWatch`.
//
// Invariant: however long a hub is silent, a machine asks it at most four times a second, apart from a geometric
// back-off at the start and two spells of a second. journal/rate-contract.md derives the constants.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/rate_limit.hpp"
#include "transport/peer_table.hpp"
#include "transport/port_checks.hpp"
#include "transport/queue_watch.hpp"
#include "transport/read_lag.hpp"
#include "transport/shared_liveness.hpp"

namespace sennit {

class RateContract {
 public:
  /// What is known of the job. The default, for a transport that needs no contract, leaves every gap at zero.
  struct Setting {
    const PeerTable* peers = nullptr;
    /// The number of processes in the job. It matters only if that is more than `peers` holds.
    std::uint32_t job_size = 0;
    std::uint32_t phantom_peers = 0;  ///< Added to the number of peers from which the advertised gap is computed.
    std::uint16_t own_port = 0;
    std::uint64_t own_incarnation = 0;
    /// Returns the peer's incarnation in its open session, or `kAnyIncarnation` if none is open.
    std::function<std::uint64_t(PeerIndex)> incarnation_of{};
    /// Opens the memory that this machine's processes share. It is called once, when a hub appears or a peer is
    /// retried, and may return null.
    std::function<SharedLiveness*()> open_shared{};
    /// Whether the transport never loses a keepalive, as shared memory does not, so that none needs a quick retry.
    bool lossless = false;
  };

  /// When a watched peer was last known to be alive. A *proof* is the time at which a packet left that it answered.
  struct Evidence {
    Time own_proof;  ///< When the latest packet left this process that the peer has answered.
    /// The latest time at which the peer is known to have been alive: `own_proof`, or a later proof that another
    /// process, on the peer's machine or on ours, has passed on, while such proofs still count as ours.
    Time proof;
    Duration silence;  ///< How much of the deadline has been used up since `proof`.
    Duration unread;   ///< How long the oldest packet that we have yet to read has been waiting.
    /// Whether the peer has just given an answer that counts only once a second one follows.
    bool just_answered = false;
  };

  RateContract(Duration deadline, Setting setting) : deadline_(deadline), setting_(std::move(setting)) {}

  // As a receiver.

  /// Counts the peer among those that may probe us, which widens the gap that we advertise, until `forget`.
  void meet(PeerIndex peer);
  void forget(PeerIndex peer);
  Duration advertised_gap() const {
    const Duration own = kGapPerPeer * peers_met_;
    return std::max({own, std::min(own * load_on_link_, deadline_), std::min(own * slowness_, 2 * deadline_)});
  }
  /// Call when a packet that `arrived` is read. A process that is behind counts as overloaded.
  void note_read(Time arrived, Time now) {
    if (read_lag_.read(arrived, now)) note_overload(now);
  }
  /// Call when a packet from another machine has arrived after waiting in the network's queues.
  void note_queued(Duration delay, Time arrived) { link_lag_.read(arrived - delay, arrived); }
  QueueWatch& queues() { return queues_; }
  Duration queueing_delay(PeerIndex peer, Time now) const;
  /// Whether this process has lately got its packets late, for want of processor time or of room on its link.
  bool behind(Time now) const { return behind_by(now) + link_lag_.at(now) != Duration::zero(); }
  /// By how much this process has lately been behind with its reading, or zero.
  Duration behind_by(Time now) const { return read_lag_.at(now); }
  /// Whether a packet that has just been read stood in a queue that is long enough to hold the keepalives up.
  bool socket_is_bottleneck(Time arrived, Time now) const {
    return behind_by(now) != Duration::zero() && read_lag_.backlog(arrived, now) > shortest_interval();
  }
  /// Call when nothing is left to read or to send.
  void note_caught_up() { read_lag_.caught_up(); }
  /// Counts the machine's link as overloaded for the length of a deadline. Spending the budget of probes does so too.
  void note_overload(Time now);
  bool overloaded(Time now) const { return now < overloaded_until_; }
  /// How many copies to send of the answer to a retried keepalive. It is up to 3 where the peer may retry only seldom,
  /// within a budget that the processes of an overloaded machine share.
  int copies_of_answer(PeerIndex peer, Time now);

  /// Whether the answer to the peer's retry is its machine's turn, and goes ahead of other retries. A process that is
  /// behind cannot answer them all, and chance would leave some machine out for a whole deadline.
  bool takes_machines_turn(PeerIndex peer, Time now);

  // As a sender.

  void take_advertised(PeerIndex peer, Duration gap);
  /// Whether either of the two is a hub, so that answers may come seconds late although the path is sound.
  bool may_be_overloaded(PeerIndex peer) { return gap(peer) > longest_interval(); }
  /// Call after `take_advertised` if the peer says that it is behind. If it is a hub, this whole machine then spares
  /// it.
  void peer_is_behind(PeerIndex peer, Time now);
  /// Whether the peer is a hub that has said, less than its gap ago and to any process here, that it is behind.
  bool spares(PeerIndex peer, Time now) const { return respite(peer, now) != Duration::zero(); }
  /// Adopts the gap of a peer that is spared, which may take long to tell each process itself.
  void heed_neighbours(PeerIndex peer, Time now);
  /// Tells the contract by how much ACKs are arriving late (`lag`), and whether data has lately been lost (`lossy`).
  void set_conditions(Duration lag, bool lossy) { lag_ = lag, lossy_ = lossy; }
  /// Whether a timer may now probe the peer about a packet that has been unanswered since `since`. If so, the probe is
  /// counted as sent.
  bool admit_probe(PeerIndex peer, Time since, Time now);
  /// Records that a packet which asks for an answer has just been sent to the peer.
  void sent_probe(PeerIndex peer, bool padded, Time now);
  /// When the next keepalive to the peer is due. It also brings `retrying` up to date.
  Time keepalive_due(PeerIndex peer, const Evidence& evidence, Time now);
  /// Counts a keepalive that is due as sent. Returns false if it is a retry that must be skipped, because too many
  /// peers are being retried.
  bool admit_keepalive(PeerIndex peer, const Evidence& evidence, Time now);
  /// Whether the peer's proof is overdue although it has been asked, so that the next probe is a *retry*.
  bool retrying(PeerIndex peer) { return records_[peer].retrying; }
  /// Whether the peer was last asked longer ago than packets now wait in queues. Asking sooner only lengthens those.
  bool may_ask_again(PeerIndex peer, Time now) { return now - last_asked(peer, now) >= queueing_delay(peer, now); }
  /// Whether to tell the peer that a probe is a retry, which it answers first and with copies. An overloaded hub has no
  /// room for copies from a thousand machines, so it tells only other hubs, where the place in the queue matters.
  bool flags_retry(PeerIndex peer, Time now);
  /// Call when the peer answers a packet sent at `then`. `padded` is true if the answer was large enough to prove that
  /// data can pass.
  void answered(PeerIndex peer, Time then, bool padded, Time now);
  /// Call when any peer answers a packet for the first time. That allows two more probes, enough at 30% loss each way.
  void earn_probes() {
    Budget& budget = for_those_in_touch_.earned < kProbesAtOnce ? for_those_in_touch_ : for_the_others_;
    budget.probes.add(2);
    budget.earned = std::min(budget.earned + 2, kProbesAtOnce);
  }
  /// Call when the peer answers a probe sent at `then` with a roll call, which lists the awake processes of its
  /// machine.
  void machine_answered(PeerIndex peer, Time then, Time now);
  /// Frees the records of our probes of other machines. Call it when no peer is watched any more.
  void forget_machines() { machines_ = {}, ports_.forget_machines(); }
  /// Brings `singled_out_since` up to date, and returns when this process must next ask the peer for itself.
  Time check_port(PeerIndex peer, const Evidence& evidence, Time now);
  /// When to see again whether a neighbour's answer has overtaken our question. Retries can begin only then.
  Time port_review_due(PeerIndex peer, Time now) const {
    return ports_.is_open(peer) ? now + shortest_interval() / 4 : kNever;
  }
  /// See `PortChecks`.
  Time singled_out_since(PeerIndex peer) const { return ports_.singled_out_since(peer); }

  // With the other processes of this machine.

  /// The memory in which this machine's processes share their probes and proofs of the peer. Null unless the peer is a
  /// hub.
  SharedLiveness* shared_for(PeerIndex peer) { return peers_gap(peer) > longest_interval() ? open_shared() : nullptr; }
  /// If the peer is a hub, keeps this process listed as awake in its machine's roll calls for the length of the hub's
  /// gap.
  void join_roll_call(PeerIndex peer, Time now);
  /// In a large job a hub that we have never heard from may be waiting for us. So this process appears in roll calls
  /// while it is at work, and for a deadline after. Only one that is idle for longer stops waking up.
  void note_activity(Time now);
  /// Marks this process as awake in its machine's shared memory, if the time `next_mark` has come.
  void mark_awake(Time now);
  Time next_mark() const { return next_mark_; }
  Time neighbours_proof(PeerIndex peer, Time now);
  /// The latest time up to which other processes' proofs of the peer count as ours. It is bounded after `own_proof`,
  /// since a path can fail for one port alone.
  Time vouching_ends(PeerIndex peer, Time own_proof, Time now);

  /// The least silence after which a keepalive is sent. `longest_interval` is the most.
  Duration shortest_interval() const { return deadline_ / 16; }
  Duration longest_interval() const { return deadline_ / 6; }

 private:
  using Turns = SharedLiveness::Turns;

  static constexpr Duration kGapPerPeer = std::chrono::microseconds(2500);
  static constexpr int kProbesAtOnce = 64;
  static constexpr int kTickBits = 20;

  struct Record {
    /// When this process last probed the peer, in ticks of `asked_tick`, which wrap after 9 minutes or more.
    std::uint32_t asked : kTickBits = 0;
    /// The square root of the peer's advertised gap in milliseconds, rounded up; or 0 before it has advertised one.
    std::uint32_t gap_root : 8 = 0;
    /// Whether the peer is counted in `peers_met_`, from which the gap that we advertise follows.
    std::uint32_t met : 1 = 0;
    std::uint32_t retrying : 1 = 0;
    /// Whether a keepalive has come due while `retrying`, since the peer's last padded answer.
    std::uint32_t retried : 1 = 0;
    /// Whether the latest keepalive came due just short of the deadline.
    std::uint32_t last_resort : 1 = 0;
    /// Until when retries to the peer are put off because its answers come late, in ticks of 512 µs that wrap after 25
    /// days.
    std::uint32_t patient = 0;
  };

  /// What may be sent to many peers together.
  struct Budget {
    RateLimit retries{std::chrono::microseconds(500), 64};
    RateLimit probes{std::chrono::milliseconds(10), kProbesAtOnce};
    int earned = kProbesAtOnce;  ///< How many of those probes answers have paid for.
  };

  /// The silence, just short of the deadline, after which a peer is probed at the fastest pace.
  Duration last_resort() const { return deadline_ - deadline_ / 8; }
  /// Whether the peer has told us its gap, as it does in every ACK of a session.
  bool in_touch(PeerIndex peer) { return records_[peer].gap_root != 0; }
  Budget& budget_for(PeerIndex peer) { return in_touch(peer) ? for_those_in_touch_ : for_the_others_; }
  /// Takes one probe from the budget, if it has any left.
  bool pay_for_probe(Budget& budget, Time now);
  /// Takes one of the probes that answers have earned, or else one from the trickle that this machine's processes
  /// share.
  bool machine_can_afford_probe(Budget& budget, Time now);
  SharedLiveness* open_shared();
  /// Marks this process awake, twice a second for so long.
  void keep_marking(Duration span, Time now);
  /// The gap of a process that has met the whole job.
  Duration job_gap() const {
    return kGapPerPeer * std::max(setting_.job_size, setting_.peers != nullptr ? setting_.peers->size() : 0);
  }
  Duration peers_gap(PeerIndex peer);
  /// For how much longer the peer is spared.
  Duration respite(PeerIndex peer, Time now) const;
  Duration gap(PeerIndex peer) { return std::max(peers_gap(peer), advertised_gap()); }
  /// The unit of `Record::asked`. It grows with a long deadline, so that no wait for a keepalive outlasts the wrap.
  Duration asked_tick() const;
  Time last_asked(PeerIndex peer, Time now);
  /// The record of our probes of the peer's whole machine. Null unless we are a hub and the peer is not a far larger
  /// one.
  Turns* machine_of(PeerIndex peer);
  /// Like `machine_of`, but null also if that machine's last roll call left the peer out, so that it must be probed
  /// itself.
  Turns* machine_that_lists(PeerIndex peer, const Evidence& evidence);
  /// When the peer was last probed and last answered: by this process and, if the peer is a hub, by any of this
  /// machine.
  Turns turns_with(PeerIndex peer, Time now);
  /// Whether another incarnation at the peer's address has answered a process of this machine since the peer last did.
  bool successor_has_answered(PeerIndex peer, const Evidence& evidence, Time now);
  /// Its retries are too quick to count as turns of the machine: they would leave the others none.
  bool is_singled_out(PeerIndex peer) const { return singled_out_since(peer) != kNever; }
  /// Whether no later proof by another process would count.
  bool on_its_own(PeerIndex peer, const Evidence& evidence, Time now);
  /// When the peer was last probed and last answered, counting every probe whose answer would prove it alive to us.
  Turns turns_with(PeerIndex peer, const Evidence& evidence, Time now);
  /// Until when to put off retries, now that a probe sent at `then` has been answered. `patient` is the previous such
  /// time.
  Time patience_after(Time patient, Time then, Time now) const;
  /// Whether the peer's last answer to those who take these turns took about as long as a retry waits, or longer.
  bool is_behind(const Turns& turns) const;

  Duration deadline_;
  Setting setting_;
  SharedLiveness* shared_ = nullptr;
  PerPeer<Record> records_;
  std::map<decltype(Address::ip), Turns> machines_;
  PortChecks ports_{deadline_, setting_.own_incarnation};
  std::map<decltype(Address::ip), Time> next_turns_;  ///< Of the machines that retry us, while we are behind.
  std::uint32_t peers_met_ = setting_.phantom_peers;
  Time overloaded_until_{};
  std::uint32_t sharing_link_ = 1;  ///< How many local processes were awake at our last mark; 1 unless overloaded.
  /// How many times the link carries what our peers ask of us: for each of those processes, and in both directions.
  std::uint32_t load_on_link_ = 1;
  ReadLag read_lag_{deadline_}, link_lag_{deadline_};
  Duration::rep slowness_ = 0;  ///< The lag of our reading at our last mark, in multiples of `ReadLag::kLate`.
  QueueWatch queues_{shortest_interval()};
  Duration lag_{};
  bool lossy_ = false;
  /// Whether a retried keepalive has ever been answered promptly, which shows that keepalives get lost. Retries then
  /// come sooner.
  bool lost_keepalive_ = false;
  Time next_mark_ = kNever, marks_end_{};
  // To all peers together.
  Budget for_those_in_touch_, for_the_others_;
  RateLimit last_retries_in_session_{std::chrono::microseconds(500), 64};
  RateLimit copies_{std::chrono::milliseconds(5), 64};
};

}  // namespace sennit
