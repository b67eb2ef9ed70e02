#include "reliable/lifecycle/proof_of_life.hpp"

namespace sennit::reliable {
namespace {

// Each transmission takes a new timestamp, so when transmissions come quickly they run a little ahead of the clock.
constexpr Duration kTimestampLead = std::chrono::milliseconds(100);
// journal/bugs/rare_probes_delay_error.md
constexpr int kSpareCopies = 2;

}  // namespace

bool ProofOfLife::in_doubt(const ActiveSession& active, Time now) const {
  // Both ends see the same stuck data. The sender should give up first, as a reset would not tell it the reason.
  const Duration deadline = liveness_.deadline();
  return long_silent(active.peer, now) || active.out.stuck_for(now) > deadline / 32 ||
         active.in.stuck_for(now) > deadline / 20;
}

void ProofOfLife::probe_in_passing(ActiveSession& active, bool draws_answer, Time now) {
  // Once the proof is overdue, any ACK of data may serve too.
  const bool retries = active.in.expects_bytes() && liveness_.is_retried(active.peer, now) &&
                       now - pacer_.last_probed(active.peer, now) >= pacer_.queues().wait(active.address->ip, now);
  if (draws_answer || retries) active.padding.owe_probe();
}

int ProofOfLife::spare_copies(const ActiveSession& active, Time now) {
  const Duration long_enough = liveness_.short_silence();
  const bool is_urgent =
      active.out.stuck_for(now) > long_enough && liveness_.time_against(active.peer, now) > long_enough;
  return is_urgent ? kSpareCopies : 0;
}

void ProofOfLife::describe(ActiveSession& active, wire::AckFrame& ack, Time now) {
  ack.crowd = pacer_.crowd();
  if (!active.padding.pads()) [[likely]] {
    return;
  }
  active.padding.describe(ack);
  if (ack.padded_probe) pacer_.sent_probe(active.peer, now);
}

bool ProofOfLife::answered(const ActiveSession& active, Time then, bool padded, Time now, Liveness::Streams streams,
                           Time arrived) {
  // One that brings no news is a copy, or was overtaken.
  if (padded && liveness_.is_news(active.peer, then)) {
    pacer_.answered(active.peer, then, now);
    link_.pace().measure_keepalive(*active.address, now - then, now);
  }
  link_.on_echo(*active.address, then, padded);
  return liveness_.answered(active.peer, then, now, streams, arrived);
}

void ProofOfLife::take(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now) {
  if (findings.newest) pacer_.take_crowd(active.peer, ack.crowd);
  if (findings.new_echo) {
    pacer_.earn_probes(active.peer, std::min(wire::time_of(active.out.highest_echo()), now), now);
    // A path that passes probes and drops data must not keep the session from looking for another.
    const bool relay_drops_data = active.out.retransmissions_keep_failing() && paths_.on_detour(*active.address);
    if (findings.proves_life && !relay_drops_data) paths_.answered(*active.address, now);
  }
  // An echo from the future proves nothing.
  if (ack.echo && wire::time_of(*ack.echo) <= now + kTimestampLead) take_echo(active, ack, findings, now);
  if (ack.padded_probe) take_padded_probe(active, ack, now);
}

void ProofOfLife::take_echo(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now) {
  const Time asked = std::min(wire::time_of(*ack.echo), now);
  if (findings.proves_life) {
    const Liveness::Streams streams{active.out.stuck_since(), active.progress.since(now)};
    if (answered(active, asked, ack.padded_answer, now, streams, findings.arrived)) active.padding.owe_probe();
  } else if (findings.nothing_waits) {
    // All that waited through the silence has ended, so what is posted next does not inherit it.
    liveness_.alive_at(active.peer, asked);
  }
}

void ProofOfLife::take_padded_probe(ActiveSession& active, const wire::AckFrame& ack, Time now) {
  active.padding.owe_answer();
  link_.on_probe(*active.address);
  // If we need a proof too, our probe is piggybacked on the answer. That saves a packet, and gives one more try under
  // heavy loss.
  if (!ack.padded_answer && long_silent(active.peer, now) && !pacer_.overloaded(now)) active.padding.owe_probe();
}

}  // namespace sennit::reliable
