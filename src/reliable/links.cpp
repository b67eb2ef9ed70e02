#include "reliable/links.hpp"

namespace sennit::reliable {
namespace {

using std::chrono::milliseconds;

// A link that is kept keeps its standing grant, so the next step of a job starts at once. Of a crowd, few will be back.
constexpr Duration kLinger = milliseconds(50);
constexpr int kLagsInStep = 8;  // Where answers lag, so do steps.
constexpr Duration kLingerInCrowd = milliseconds(2);
constexpr std::size_t kLinksWhenBusy = 256;

}  // namespace

Link& Links::of(PeerIndex peer, Time now) {
  Session& session = commons_.sessions[peer];
  if (session.link != nullptr) [[likely]] {
    return *session.link;
  }
  commons_.liveness.watch(peer, now);
  Link& link = pool_.take();
  link.peer = peer;
  link.session = &session;
  link.ids = commons_.sessions.ids_of(session);
  link.active_at = now;
  if (commons_.cipher) {
    link.next_packet_number = commons_.cipher->first_unused_number();
    link.replay_window = wire::ReplayWindow(commons_.sessions.replay_floor(peer));
  }
  session.link = &link;
  commons_.weather.busy = pool_.lent() > kLinksWhenBusy;
  rewind(link, now);
  arm(link, now);
  return link;
}

void Links::rewind(Link& link, Time now) {
  link.packet_bytes = link.session->packet_bytes;
  link.out = Outflow(link.session->sent, commons_.weather, now);
  link.in = Inflow(link.peer, link.session->received);
}

bool Links::idle(const Link& link) {
  return link.out.idle() && link.out.next_deadline() == kNever && link.in.idle() && !link.courtesy.running() &&
         !Agenda::lists(link);
}

Time Links::reclaim_at(const Link& link) const {
  const Duration linger = kLinger + kLagsInStep * commons_.weather.lag.allowance();
  return std::max(link.keep_until, link.active_at + (many() ? kLingerInCrowd : linger));
}

bool Links::reclaim(Link& link, Time now) {
  if (now < reclaim_at(link) || !idle(link)) return false;
  link.session->sent = link.out.sent();
  link.session->received = link.in.reassembly.in_order();
  if (commons_.cipher) commons_.sessions.replay_floor(link.peer) = link.replay_window.next();
  give_back(link);
  pool_.trim();
  return true;
}

void Links::give_back(Link& link) {
  commons_.agenda.forget(link);
  commons_.grants.forget(link.in.credit);
  link.in.reassembly.drop_waiting(commons_.pages);
  link.session->link = nullptr;
  link = {};
  pool_.give_back(link);
  commons_.weather.busy = pool_.lent() > kLinksWhenBusy;
}

void Links::arm(Link& link, Time now) {
  const Time reclaim = reclaim_at(link);
  // Never further than `kLinger` ahead, since an entry that an earlier one overtakes stays in the heap until its time.
  // The deadline for stuck data has no timer of its own, and relies on that too.
  const Time due = std::min({link.out.next_deadline(), link.in.next_deadline(), link.courtesy.deadline(),
                             reclaim > now ? reclaim : kNever, now + kLinger});
  if (due >= link.timer_at) return;
  timers_.schedule(due, link.peer);
  link.timer_at = due;
}

Link* Links::next_due(Time now) {
  while (const auto peer = timers_.pop_due(now)) {
    Link* link = commons_.sessions[*peer].link;
    if (link == nullptr || link->timer_at > now) continue;
    link->timer_at = kNever;
    return link;
  }
  return nullptr;
}

void Links::doom(PeerIndex peer, Errc reason) {
  Session& session = commons_.sessions[peer];
  if (session.doom != Errc::ok) return;
  doomed_.push_back(peer);
  session.doom = reason;
}

std::optional<PeerIndex> Links::next_doomed() {
  while (!doomed_.empty()) {
    const PeerIndex peer = doomed_.back();
    doomed_.pop_back();
    if (commons_.sessions[peer].doom != Errc::ok) return peer;
  }
  return std::nullopt;
}

void Links::end_session(PeerIndex peer, Errc reason) {
  SendStream stream;
  if (Link* link = commons_.sessions[peer].link) {
    stream = link->out.stream;
    give_back(*link);
  }
  commons_.sessions.close(peer);
  if (reason != Errc::closed && reason != Errc::peer_closed) ++commons_.statistics.sessions_failed;
  commons_.client.session_ended(peer, reason);
  stream.acknowledge(stream.end(), commons_.records, [&](const SentRecord& record) { commons_.loans.retire(record); });
}

}  // namespace sennit::reliable
