#include "reliable/lifecycle/keepalive.hpp"

namespace sennit::reliable {
namespace {

// A peer that is behind is sent no keepalive until it has been silent for so many timeouts.
constexpr int kTimeoutsOfRespite = 4;

}  // namespace

bool Keepalive::needs(PeerIndex peer) const {
  const Session& session = *sessions_.find(peer);
  if (session.state == Session::State::closed) return false;
  return (session.active != nullptr && session.active->waits_for_peer()) || client_.waiting_on(peer);
}

bool Keepalive::awaits_answer(PeerIndex peer) const {
  const ActiveSession* active = sessions_.find(peer)->active;
  return active != nullptr &&
         (active->out.next_deadline() != kNever || active->handshake_timer.running() || active->in.awaits_granted());
}

Time Keepalive::missing_since(PeerIndex peer) const {
  const ActiveSession* active = sessions_.find(peer)->active;
  return active != nullptr ? active->in.stuck_since() : kNever;
}

// Answers are also late after a pause, or if the network has held them. So they slow the questions down only while that
// takes no tries from a peer that may need them.
Time Keepalive::due(PeerIndex peer, const Liveness::Standing& standing, Time now) {
  const Duration lag = std::max(standing.pressing ? Duration::zero() : network_.ack_allowance(),
                                pacer_.queues().wait(sessions_.address_of(peer).ip, now));
  const Time due = pacer_.last_probed(peer, now) + std::clamp(lag, liveness_.interval() / 8, liveness_.interval());
  return standing.pressing ? due : std::max(due, pacer_.patient_until(peer, now));
}

Liveness::Asked Keepalive::ask(PeerIndex peer, const Liveness::Standing& standing, Time now) {
  const Address& address = sessions_.address_of(peer);
  const auto report = link_.report_on(address, sessions_.awaited_incarnation(peer), now);
  // While our port seems blocked, even a fresh word counts for nothing. A peer that we went on sparing would be given
  // up unasked.
  const bool word_is_void = report && standing.half_spent && now - report->alive_at < liveness_.deadline() / 4 &&
                            link_.blocked_towards(address) != kNever;
  const bool is_behind = report && !report->exited && !word_is_void && is_swamped(peer, *report);
  const bool we_are_behind = report && link_.is_behind() && link_.pace().is_crowd(pacer_.crowd().peers());
  const Duration interval = liveness_.interval(), since_probe = now - pacer_.last_probed(peer, now);
  Liveness::Asked asked{
      .excused = is_behind || we_are_behind, .longest_gap = interval, .again = due(peer, standing, now)};
  bool needs_link = is_behind || (report && standing.in_doubt);
  // A peer that is behind is spared, unless its proof is too old to outlast an outage. And however long that lasts,
  // only the peer can say whether it still holds the session.
  if (is_behind && !standing.half_spent && liveness_.silence(peer, now) < kTimeoutsOfRespite * liveness_.deadline()) {
    asked.again = now + interval;
  } else if (const ActiveSession* active = sessions_[peer].active;
             !standing.pressing && active && active->out.leaves_asking_to_carrier(now)) {
    asked.again = now + interval / 2;
    needs_link = true;
  } else if (asked.again > now) {
    asked.sent = since_probe < interval / 4;  // The session's own timers are asking.
  } else {
    const link::Pace::Admission admission = admit(peer, standing, is_behind, now);
    // Only an answer of our own ends the session, and new operations must not go on entering it.
    asked.sent = admission.admitted || (since_probe >= 2 * interval && seems_gone(peer, now));
    if (asked.sent) {
      pacer_.sent_probe(peer, now);
      probe(peer, now);
    }
    asked.longest_gap = admission.longest_gap;
    asked.again = asked.sent ? due(peer, standing, now) : now + admission.retry_after;
    needs_link |= !asked.sent;
  }
  if (needs_link || (standing.in_doubt && link_.is_pressed(address, now)))
    asked.at_latest = link_.watch(address, standing.urgent, now);
  return asked;
}

// Until a peer has said how many it has met, that may be the whole job. A link carries the neighbours' sessions too.
bool Keepalive::is_swamped(PeerIndex peer, const link::MachineLink::Report& report) {
  const std::uint32_t said = pacer_.crowd_of(peer).peers(), peers = said != 0 ? said : pacer_.job_size();
  const std::size_t on_link = std::max(peers, pacer_.crowd().peers()) * link_.endpoints();
  return (report.behind && link_.pace().is_crowd(peers)) || (report.overloaded && link_.pace().is_crowd(on_link));
}

bool Keepalive::seems_gone(PeerIndex peer, Time now) const {
  const Address& address = sessions_.address_of(peer);
  if (const auto report = link_.report_on(address, sessions_.awaited_incarnation(peer), now)) return report->exited;
  const auto successor = link_.report_on(address, 0, now);
  return successor && now - successor->alive_at < liveness_.silence(peer, now);
}

// The peer's packet is likely to be among those that wait, and a check would pull it out of its bundle. Among so many
// peers, its turn might have come as late anyway.
bool Keepalive::yields_to_incast(PeerIndex peer, Time now) const {
  return grants_.incast() && liveness_.silence(peer, now) < link::Pace::round_of_spot_checks(liveness_.watched());
}

link::Pace::Admission Keepalive::admit(PeerIndex peer, const Liveness::Standing& standing, bool is_behind, Time now) {
  using enum link::Pace::Need;
  const Address& address = sessions_.address_of(peer);
  link_.pace().take_machines(address, pacer_.crowd_of(peer).machines(), now);
  // A keepalive repeats a request for a grant, which the peer may have had no room for, or withdraws it. Until then
  // the session keeps its working state, for which others may be waiting.
  const ActiveSession* active = sessions_[peer].active;
  const bool waits_to_send = client_.backlog(peer).bytes != 0 || (active != nullptr && active->waits_for_peer());
  const auto need = is_behind            ? spot_check
                    : standing.overtaken ? loss
                    : standing.in_doubt  ? (sessions_[peer].usable() ? doubt : greeting)
                    : waits_to_send      ? grant
                                         : spot_check;
  // Early turns come as a burst when all begin to wait together, which an overloaded peer must be spared.
  const Duration waited = need != spot_check || is_behind
                              ? Duration::zero()
                              : std::min(now - pacer_.last_probed(peer, now), liveness_.silence(peer, now));
  const bool yields = need == spot_check && yields_to_incast(peer, now);
  auto admission = link_.pace().admit_keepalive(
      address, {need, standing.urgent, waited, pacer_.queues().wait(address.ip, now), yields}, now);
  admission.admitted = admission.admitted && (need == spot_check || need == loss || pacer_.pay_for_probe(peer, now));
  return admission;
}

void Keepalive::probe(PeerIndex peer, Time now) {
  const Session& session = sessions_[peer];
  if (session.close_reason != Errc::ok) return;
  ++statistics_.keepalives;
  if (!session.usable()) return hellos_.send_first(peer, now);
  ActiveSession& active = active_sessions_.of(peer, now);
  active.out.request_immediate_ack();
  if (proof_of_life_.in_doubt(active, now)) active.padding.owe_probe();
  ready_list_.mark_first(active);
}

void Keepalive::give_up(PeerIndex peer, Time now) {
  exit_proofs_.note_given_up(peer, now);
  const ActiveSession* active = sessions_[peer].active;
  const bool drops_data = active != nullptr && active->out.retransmissions_keep_failing();
  sessions_.abort(peer, drops_data ? Errc::path_drops_data : Errc::peer_unreachable);
}

}  // namespace sennit::reliable
