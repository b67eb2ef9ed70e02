#include "reliable/warden.hpp"

#include <utility>

#include "reliable/transmission.hpp"

namespace sennit::reliable {
namespace {

using std::chrono::milliseconds;

constexpr int kLinksInSlice = 64;

// When small packets get through and the same data is lost this often, for this long, the path's MTU is the suspect.
constexpr int kFutileRepairs = 8;
constexpr Duration kFutileFor = milliseconds(300);
constexpr std::size_t kSafePacketBytes = 1200;
constexpr std::size_t kSmallestPacketBytes = ProviderLimits::least_packet_bytes;
constexpr Duration kShrunkFor = std::chrono::seconds(30);
// Both ends time the same stuck data. The sender should give up first, as a reset would not tell it the reason.
constexpr Duration kSendersHeadStart = milliseconds(100);

// At 30% loss, the peer misses all of them 4 times in a thousand million.
constexpr std::uint8_t kGoodbyes = 16;
constexpr Duration kGoodbyeGap = milliseconds(1);
constexpr Duration kFirstLeaveGap = std::chrono::microseconds(100);
constexpr Duration kLongestLeaveGap = milliseconds(2);

// A stream that stays stuck although the peer has answered since is losing its data, and may have been all through the
// silence before. One that got stuck only because the peer fell silent again starts afresh.
Duration out_of_reach(const Link& link, const Silence& silence, Duration stuck, Time now) {
  const bool vanishes = stuck >= kFutileFor && link.out.last_answered() > now - stuck;
  return vanishes ? now - silence.backdate(now - stuck) : stuck;
}

}  // namespace

void Warden::run_timers(Time now) {
  commons_.liveness.run(now, *this);
  Link* link = nullptr;
  for (int i = 0; i < kLinksInSlice && (link = links_.next_due(now)); ++i) tend(*link, now);
  if (closing_ && now >= next_leave_) take_leave(now);
}

Time Warden::next_deadline() const {
  return std::min({links_.next_deadline(), commons_.liveness.next_deadline(),
                   closing_ && lingering_peers() != 0 ? next_leave_ : kNever});
}

void Warden::tend(Link& link, Time now) {
  if (link.session->doom != Errc::ok) return;
  const Backoff::Pace pace = commons_.weather.amid_loss() ? Backoff::Pace::gentle : Backoff::Pace::doubling;
  if (link.courtesy.expire(now, link.courtesy.or_steep(pace))) {
    if (link.goodbyes_left != 0) {
      say_goodbye(link, now);
    } else {
      ++commons_.statistics.hellos_repeated;
      greeter_.repeat(link, now);
    }
  }
  if (link.session->usable()) {
    mind_path(link, now);
    if (link.out.run_timers(now, commons_.lone_payload(link), commons_.weather)) commons_.notice(Incident::probe, link);
    if (link.in.run_timers(now, commons_.grants, commons_.weather)) link.out.demand_answer();
    // Meanwhile the repeated confirmation is the probe.
    if (link.is_urgent() && !link.shaking_hands()) commons_.agenda.look_at(link);
    if (links_.reclaim(link, now)) return;
    if (!Links::idle(link)) commons_.liveness.watch(link.peer, now);
  }
  links_.arm(link, now);
}

void Warden::mind_path(Link& link, Time now) {
  const Duration stuck = link.out.stuck_for(now);
  const bool futile = link.out.futile_repairs() >= kFutileRepairs;
  // The peer would fail the session over its own stuck data and tell us, unless it is paused or killed first.
  const Duration longest =
      std::max(out_of_reach(link, link.out_silence, stuck, now),
               out_of_reach(link, link.in_silence, link.in.stuck_for(now), now) - kSendersHeadStart);
  if (commons_.liveness.past_deadline(longest, now)) {
    const bool answers = now - link.out.last_answered() < std::max(stuck, link.in.stuck_for(now)) / 2;
    links_.doom(link.peer, answers ? Errc::path_drops_data : Errc::peer_unreachable);
  } else if (futile && stuck >= kFutileFor && link.packet_bytes > kSmallestPacketBytes) {
    const std::size_t guess = link.packet_bytes > kSafePacketBytes ? kSafePacketBytes : kSmallestPacketBytes;
    const auto known = commons_.provider.path_packet_bytes(commons_.peers.address_of(link.peer));
    link.packet_bytes = known && *known < link.packet_bytes ? std::max(*known, kSmallestPacketBytes) : guess;
    link.keep_until = now + kShrunkFor;
    link.out.forget_futile_repairs();
    ++commons_.statistics.packets_shrunk;
    commons_.notice(Incident::packets_shrunk, link, link.packet_bytes);
  } else if (now >= link.keep_until) {
    link.packet_bytes = link.session->packet_bytes;
  }
}

bool Warden::needs(PeerIndex peer) const {
  const Session& session = *commons_.sessions.all().find(peer);
  if (session.state == Session::State::closed) return false;
  return (session.link != nullptr && !Links::idle(*session.link)) || commons_.client.waiting_on(peer);
}

void Warden::probe(PeerIndex peer, Time now) {
  const Session& session = commons_.sessions[peer];
  if (session.doom != Errc::ok) return;
  Link& link = links_.of(peer, now);
  if (session.usable()) link.out.demand_answer();
  if (!session.usable() || link.shaking_hands()) {
    greeter_.repeat(link, now);
  } else {
    commons_.agenda.look_at(link);
  }
  ++commons_.statistics.liveness_probes;
}

Liveness::Swamped Warden::swamped(PeerIndex peer, Time now) const {
  using enum Liveness::Swamped;
  const Weather& weather = commons_.weather;
  const Link* link = weather.in_crowd ? commons_.sessions.all().find(peer)->link : nullptr;
  if (link == nullptr) return no;
  if (link->out.swamped()) return yes;
  if (!link->courtesy.behind_crowd() && !link->out.behind_crowd()) return no;
  return weather.machines_slow(now) ? yes : perhaps;
}

void Warden::give_up(PeerIndex peer, Time /*now*/) { links_.doom(peer, Errc::peer_unreachable); }

void Warden::end(PeerIndex peer, Time now) {
  const Session& session = commons_.sessions[peer];
  const Errc reason = session.doom;
  const bool peer_knows = reason == Errc::closed || reason == Errc::peer_closed || reason == Errc::session_reset;
  // If it can hear us, it need not wait for its own deadline.
  if (session.state == Session::State::open && !peer_knows) {
    Transmission(commons_, links_.of(peer, now), now).say(wire::Ask::reset);
  }
  links_.end_session(peer, reason);
}

void Warden::begin_close() {
  if (std::exchange(closing_, true)) return;
  commons_.sessions.all().for_each([&](PeerIndex peer, const Session& session) {
    if (session.state != Session::State::closed) leaving_.push_back(peer);
  });
}

std::size_t Warden::lingering_peers() const {
  return std::max<std::size_t>(commons_.sessions.live(),
                               commons_.outbox.empty() && !commons_.outbox.device_busy() ? 0 : 1);
}

void Warden::take_leave(Time now) {
  // Checks thin out, since what is left after the first few waits for a slow peer.
  leave_gap_ = std::clamp(leave_gap_ * 5 / 4, kFirstLeaveGap, kLongestLeaveGap);
  next_leave_ = now + leave_gap_;
  int budget = kLinksInSlice / 2;
  std::erase_if(leaving_, [&](PeerIndex peer) {
    const Session& session = commons_.sessions[peer];
    if (session.state == Session::State::closed || session.doom != Errc::ok) return true;
    if (commons_.client.backlog(peer).bytes != 0 || budget == 0) return false;
    if (session.state == Session::State::greeting) {
      links_.doom(peer, Errc::closed);
      return true;
    }
    // A session that has been quiet is owed nothing, and hears goodbye once, as a courtesy.
    const bool quiet = session.link == nullptr;
    Link& link = links_.of(peer, now);
    if (!link.out.idle()) {
      if (!std::exchange(link.hurried, true)) probe(peer, now);
      return false;
    }
    link.goodbyes_left = quiet ? 1 : kGoodbyes;
    say_goodbye(link, now);
    --budget;
    return true;
  });
}

void Warden::say_goodbye(Link& link, Time now) {
  Transmission(commons_, link, now).say(wire::Ask::goodbye);
  if (--link.goodbyes_left == 0) {
    links_.doom(link.peer, Errc::closed);
    return;
  }
  link.courtesy.answered();
  link.courtesy.start(now, link.out.round_trip().overdue() + kGoodbyeGap, commons_.weather);
  links_.arm(link, now);
}

}  // namespace sennit::reliable
