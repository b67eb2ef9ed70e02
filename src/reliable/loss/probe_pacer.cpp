#include "reliable/loss/probe_pacer.hpp"

namespace sennit::reliable {
namespace {

// journal/rate-contract.md derives these.
// With so many peers, probes back off by doubling.
constexpr double kPeersOfDoubling = 1600;
// Even a fast peer needs this long to read one packet from each of its peers. Where nothing is being lost, an answer is
// not missed any sooner.
constexpr Duration kReadingPerPeer = std::chrono::nanoseconds(2500);
constexpr Duration kTrickleGap = std::chrono::microseconds(2500);

}  // namespace

// Waiting for a fixed share of the time that has already passed is a geometric back-off.
bool ProbePacer::admit_probe(PeerIndex peer, Time since, Time now) {
  const Time probed = last_probed(peer, now);
  if (now - probed < queues_.wait(peers_.address_of(peer).ip, now) || now < patient_until(peer, now)) return false;
  const std::uint32_t theirs = crowd_of(peer).peers();
  // An overloaded link carries the probes of all its processes, both ways. One that only loses many at random has room
  // for ours, and a dozen losses in a row must not add up to a long wait.
  const std::size_t weight = overloaded(now) ? 2 * machine_.roster.size() : network_.high_random_loss() ? 0 : 1;
  const std::size_t ours = crowd_.peers() * weight;
  const auto peers = static_cast<double>(std::max<std::size_t>(theirs != 0 ? theirs : job_size(), ours));
  if (!network_.lossy() && now - since < kReadingPerPeer * peers) return false;
  const double share = std::min(peers / (peers + kPeersOfDoubling), network_.lossy() ? 0.25 : 0.75);
  link::RemoteProcess& shared = machine_.process_at(peers_.address_of(peer), now);
  // While its answers are late, only one that has overtaken ours shows a loss.
  if (now < shared.patient_until.get() && std::max(since, shared.probed_at.get()) > shared.answered_at.get())
    return false;
  const Duration waited = now - std::max(since, shared.answered_at.get());
  if (now - std::max({since, probed, shared.probed_at.get()}) < waited * share) return false;
  if (!pay_for_probe(peer, now)) {
    note_overload(now);
    return false;
  }
  sent_probe(peer, now);
  shared.probed_at.raise(now);
  records_[peer].awaits_answer = 1;
  return true;
}

void ProbePacer::share_answer(PeerIndex peer, Time then, Time now) {
  records_[peer].awaits_answer = 0;
  machine_.process_at(peers_.address_of(peer), now).answered_at.raise(then);
}

bool ProbePacer::pay_for_probe(PeerIndex peer, Time now) {
  Budget& budget = crowd_of(peer).peers() != 0 ? for_those_in_touch_ : for_the_others_;
  if (!budget.probes.allows(now)) return false;
  if (budget.earned == 0) return machine_.probe_turn.take_turn(kTrickleGap, now, kTrickleGap * kProbesAtOnce);
  --budget.earned;
  return true;
}

Time ProbePacer::patient_until(PeerIndex peer, Time now) {
  const std::uint32_t ticks = records_[peer].patient;
  return ticks != 0 ? time_of(ticks, now + longest_patience()) : Time{};
}

// One late answer may only have been held up by an outage. It takes a run of them to show that the peer is behind.
void ProbePacer::answered(PeerIndex peer, Time then, Time now) {
  const Duration after_one = patience_after_one();
  link::RemoteProcess& shared = machine_.process_at(peers_.address_of(peer), now);
  const Duration most =
      std::max(patient_until(peer, now), shared.patient_until.get()) > now - after_one ? longest_patience() : after_one;
  const Time until = now + std::min(2 * (now - then), most);
  records_[peer].patient = ticks_of(until);
  shared.patient_until.raise(until);
  shared.answered_at.raise(then);
}

void ProbePacer::share_patience(PeerIndex peer, Time then, Time now) {
  machine_.process_at(peers_.address_of(peer), now)
      .patient_until.raise(now + std::min(2 * (now - then), patience_after_one()));
}

Time ProbePacer::time_of(std::uint32_t ticks, Time latest) const {
  return Time(tick() * (latest.time_since_epoch() / tick() - (ticks_of(latest) - ticks) % (1U << kTickBits)));
}

}  // namespace sennit::reliable
