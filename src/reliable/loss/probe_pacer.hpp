// Decides when a timer may repeat a hello, a probe or a grant, so that thousands of senders do not swamp one receiver
// with those. No deadline depends on it.
//
// - A packet that goes unanswered is probed for with a geometric back-off, which is steeper the more peers either side
//   has. Each says so in its ACK frames. Until it has, it is taken to have met the whole job. The processes of a
//   machine back off together, and begin again when a probe of any of them is answered.
// - Silence from many peers at once may be our own machine's overload, which more probes would keep up. So beyond a
//   trickle, the probes to all peers together must be paid for by answers (journal/collapse.md). Peers that are not in
//   touch, such as the dead that a program waits for again, have a budget apart from those that are.
// - A packet that is repeated sooner than the queues let one through only lengthens them: see `QueueWatch`. Nor is
//   anything repeated just after a late answer.
#pragma once

#include "base/rate_limit.hpp"
#include "link/machine_state.hpp"
#include "reliable/loss/network_estimates.hpp"
#include "reliable/loss/queue_watch.hpp"
#include "transport/peer_table.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

class ProbePacer {
 public:
  /// `job_size` matters only if it is more than `peers` holds.
  ProbePacer(const PeerTable& peers, const NetworkEstimates& network, link::MachineState& machine,
             std::uint32_t job_size, Duration timeout)
      : peers_(peers), network_(network), machine_(machine), job_size_(job_size), timeout_(timeout) {}

  std::uint32_t job_size() const { return std::max(job_size_, peers_.size()); }
  /// What our ACK frames say.
  wire::Crowd crowd() const { return crowd_; }
  void set_crowd(wire::Crowd crowd) { crowd_ = crowd; }
  /// What the peer's have said in the present session, or zeros.
  wire::Crowd crowd_of(PeerIndex peer) { return records_[peer].crowd; }
  void take_crowd(PeerIndex peer, wire::Crowd crowd) { records_[peer].crowd = crowd; }
  void forget(PeerIndex peer) { records_[peer] = {}; }

  /// Whether a timer may now probe the peer about a packet that has been unanswered since `since`. If so, the probe is
  /// counted as sent.
  bool admit_probe(PeerIndex peer, Time since, Time now);
  /// Takes one probe from the budget, if it has any left.
  bool pay_for_probe(PeerIndex peer, Time now);
  /// Call when any other packet that asks for an answer is sent.
  void sent_probe(PeerIndex peer, Time now) { records_[peer].probed = ticks_of(now); }
  Time last_probed(PeerIndex peer, Time now) { return time_of(records_[peer].probed, now); }
  /// Until when nothing is repeated to the peer, because its last answer was late.
  Time patient_until(PeerIndex peer, Time now);
  /// Call when the peer has answered a padded packet that left at `then`.
  void answered(PeerIndex peer, Time then, Time now);
  /// Call when it has answered another packet that left at `then`, behind which a neighbour's is waiting.
  void share_patience(PeerIndex peer, Time then, Time now);
  /// Call when the peer answers any packet for the first time. That pays for two probes, enough at 30% loss each way.
  void earn_probes(PeerIndex peer, Time then, Time now) {
    if (records_[peer].awaits_answer) share_answer(peer, then, now);
    Budget& budget = for_those_in_touch_.earned < kProbesAtOnce ? for_those_in_touch_ : for_the_others_;
    budget.probes.add(2);
    budget.earned = std::min(budget.earned + 2, kProbesAtOnce);
  }

  QueueWatch& queues() { return queues_; }
  /// Counts the machine's link as overloaded for the length of a timeout. Spending the budget of probes does so too.
  void note_overload(Time now) { overloaded_until_ = now + timeout_; }
  bool overloaded(Time now) const { return now < overloaded_until_; }

 private:
  static constexpr int kProbesAtOnce = 64;
  static constexpr int kTickBits = 23;

  /// Times are in ticks that wrap after an hour, or 256 timeouts.
  struct Record {
    std::uint64_t probed : kTickBits = 0;
    std::uint64_t patient : kTickBits = 0;
    std::uint64_t awaits_answer : 1 = 0;  ///< Whether a probe has been admitted since the last answer.
    wire::Crowd crowd;
  };
  static_assert(sizeof(Record) == 8);

  struct Budget {
    RateLimit probes{std::chrono::milliseconds(10), kProbesAtOnce};
    int earned = kProbesAtOnce;  ///< How many of those probes answers have paid for.
  };

  Duration tick() const { return std::max<Duration>(std::chrono::microseconds(512), timeout_ / (1 << 15)); }
  std::uint32_t ticks_of(Time time) const { return time.time_since_epoch() / tick() % (1 << kTickBits); }
  /// The last time up to `latest` that had these ticks.
  Time time_of(std::uint32_t ticks, Time latest) const;
  Duration longest_patience() const { return timeout_ / 6; }
  Duration patience_after_one() const { return timeout_ / 16; }
  void share_answer(PeerIndex peer, Time then, Time now);

  const PeerTable& peers_;
  const NetworkEstimates& network_;
  link::MachineState& machine_;
  const std::uint32_t job_size_;
  const Duration timeout_;

  wire::Crowd crowd_;
  PerPeer<Record> records_;
  Budget for_those_in_touch_, for_the_others_;
  QueueWatch queues_{timeout_ / 16};
  Time overloaded_until_{};
};

}  // namespace sennit::reliable
