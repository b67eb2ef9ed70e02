#include "reliable/session/proof_of_life.hpp"

namespace sennit::reliable {
namespace {

// Each transmission takes a new timestamp, so when transmissions come quickly they run a little ahead of the clock.
constexpr Duration kTimestampLead = std::chrono::milliseconds(100);
// As many as of the answer to a retry.
constexpr int kSpareCopies = 2;

}  // namespace

bool ProofOfLife::in_doubt(const ActiveSession& active, Time now) const {
  // Both ends see the same stuck data. The sender should give up first, as a reset would not tell it the reason.
  const Duration deadline = liveness_.deadline();
  return long_silent(active.peer, now) || active.out.stuck_for(now) > deadline / 32 ||
         active.in.stuck_for(now) > deadline / 20;
}

void ProofOfLife::probe_in_passing(ActiveSession& active, bool draws_answer, Time now) {
  RateContract& contract = liveness_.contract();
  // Once the proof is overdue, any ACK of data may serve too.
  if (draws_answer ||
      (active.in.expects_bytes() && contract.retrying(active.peer) && contract.may_ask_again(active.peer, now)))
    active.padding.owe_probe();
}

int ProofOfLife::spare_copies(const ActiveSession& active, Time now) {
  const bool is_urgent = active.out.stuck_for(now) > liveness_.short_silence();
  return is_urgent && !liveness_.contract().may_be_overloaded(active.peer) ? kSpareCopies : 0;
}

void ProofOfLife::describe(ActiveSession& active, wire::AckFrame& ack, Time now) {
  RateContract& contract = liveness_.contract();
  ack.probe_gap = contract.advertised_gap();
  ack.behind = contract.behind(now);
  if (!active.padding.pads()) [[likely]] {
    return;
  }
  active.padding.describe(ack);
  ack.retry = ack.padded_probe && contract.flags_retry(active.peer, now);
  if (ack.padded_probe) contract.sent_probe(active.peer, true, now);
}

void ProofOfLife::take(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now) {
  if (findings.newest) liveness_.contract().take_advertised(active.peer, ack.probe_gap);
  if (findings.newest && ack.behind) liveness_.contract().peer_is_behind(active.peer, now);
  if (findings.new_echo) {
    liveness_.contract().earn_probes();
    // A path that passes probes and drops data must not keep the session from looking for another.
    const bool relay_drops_data = active.out.retransmissions_keep_failing() && paths_.on_detour(*active.address);
    if (findings.proves_life && !relay_drops_data) paths_.answered(*active.address, now);
  }
  // An echo from the future proves nothing.
  if (ack.echo && wire::time_of(*ack.echo) <= now + kTimestampLead) take_echo(active, ack, findings, now);
  if (ack.padded_probe) take_padded_probe(active, ack, now);
}

void ProofOfLife::take_echo(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now) {
  const PeerIndex peer = active.peer;
  const Time asked = std::min(wire::time_of(*ack.echo), now);
  if (findings.proves_life) {
    const Liveness::Streams streams{active.out.stuck_since(), active.progress.since(now)};
    if (liveness_.answered(peer, asked, ack.padded_answer, now, streams)) active.padding.owe_probe();
  } else {
    liveness_.contract().answered(peer, asked, false, now);
    // All that waited through the silence has ended, so what is posted next does not inherit it.
    if (findings.nothing_waits) liveness_.alive_at(peer, asked);
  }
  if (ack.padded_answer && findings.alone) roll_call_.take(peer, ack.padding, asked, now);
}

void ProofOfLife::take_padded_probe(ActiveSession& active, const wire::AckFrame& ack, Time now) {
  RateContract& contract = liveness_.contract();
  contract.join_roll_call(active.peer, now);
  active.padding.owe_answers(ack.retry ? contract.copies_of_answer(active.peer, now) : 1);
  // If we need a proof too, our probe is piggybacked on the answer. That saves a packet, and gives one more try under
  // heavy loss.
  if (!ack.padded_answer && long_silent(active.peer, now)) active.padding.owe_probe();
}

}  // namespace sennit::reliable
