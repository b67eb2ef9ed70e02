#include "reliable/greeter.hpp"

namespace sennit::reliable {
namespace {

using wire::Kind;
using enum HelloQueue::Precedence;

constexpr int kHellosInSlice = 48;

// A hello is answered by the peer's thread and not by its network, and that may be asleep.
constexpr Duration kAnswerTime = std::chrono::microseconds(500);

}  // namespace

void Greeter::begin_attempt(PeerIndex peer, Time now) {
  commons_.sessions.start_greeting(peer);
  // The attempt gets a whole deadline, whatever is left of the last session's.
  commons_.liveness.watch(peer, now);
  commons_.liveness.alive_at(peer, now);
}

void Greeter::repeat(Link& link, Time now) {
  send_in_turn(link.peer, commons_.sessions.hello_to(link.peer, link.hello_stamp, now), yields);
  time_repeat(link, now);
}

void Greeter::time_repeat(Link& link, Time now) {
  link.courtesy.start(now, link.out.round_trip().overdue() + commons_.weather.lag.allowance() + kAnswerTime,
                      commons_.weather);
  links_.arm(link, now);
}

void Greeter::take(const Address& from, ConstBytes packet, Time now) {
  Statistics& statistics = commons_.statistics;
  if (packet.size() < wire::kPrefixBytes || wire::kind_of(packet) > Kind::refusal) {
    ++statistics.dropped_malformed;
    return;
  }
  const Kind kind = wire::kind_of(packet);
  const bool has_checksum = kind != Kind::session || !commons_.cipher;
  if (has_checksum && !wire::checksum_holds(packet)) {
    ++statistics.dropped_corrupt;
  } else if (kind == Kind::session) {
    ++statistics.dropped_no_session;
    rebuff(from, Kind::no_session, wire::id_of(packet), now);
  } else if (kind == Kind::hello) {
    take_hello(from, packet, now);
  } else if (kind == Kind::no_session) {
    take_no_session(from, wire::id_of(packet), now);
  } else if (const auto peer = commons_.sessions.greeted_with(wire::id_of(packet))) {
    links_.doom(*peer, Errc::peer_refused);
  }
}

void Greeter::take_hello(const Address& from, ConstBytes packet, Time now) {
  const auto hello = wire::verify(packet, commons_.options.job_key);
  if (!hello || hello->encrypted != commons_.cipher.has_value()) {
    ++commons_.statistics.dropped_foreign;
    rebuff(from, Kind::refusal, wire::id_of(packet), now);
    return;
  }
  if (hello->to != commons_.provider.address()) {
    ++commons_.statistics.dropped_stale_hello;
  } else if (const auto peer = commons_.peers.admit(hello->from, commons_.options.settings.unlisted_peers)) {
    take_hello(*peer, *hello, now);
  } else {
    ++commons_.statistics.unlisted_turned_away;
  }
}

void Greeter::take_hello(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = commons_.sessions[peer];
  if (session.doom != Errc::ok) links_.end_session(peer, session.doom);
  if (closing_ && session.state == Session::State::closed) return;

  commons_.weather.in_crowd |= hello.crowd;
  switch (commons_.sessions.judge(peer, hello, now)) {
    case Sessions::Verdict::ignore:
      ++commons_.statistics.dropped_stale_hello;
      break;
    case Sessions::Verdict::answer:
      send_in_turn(peer, commons_.sessions.answer_to(peer, hello, now), replaces);
      break;
    case Sessions::Verdict::open:
      open(peer, hello, now);
      break;
    case Sessions::Verdict::confirmed:
      confirmed(links_.of(peer, now), now);
      break;
    case Sessions::Verdict::reconfirm:
      send_in_turn(peer, commons_.sessions.hello_to(peer, hello.stamp, now), replaces);
      break;
  }
}

void Greeter::open(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = commons_.sessions[peer];
  const bool new_life = session.peer_incarnation != 0 && session.peer_incarnation != hello.incarnation;
  const bool first_meeting = session.peer_incarnation != hello.incarnation;
  // The peer gave the nonce of our session to our predecessor too, and opened with that one. It never held ours and
  // has taken nothing from it, so the streams carry on in the new session and nothing need fail.
  const bool carries_on = session.state == Session::State::open && !first_meeting && hello.first_meeting &&
                          hello.nonce != session.peer_nonce && session.link != nullptr;
  const bool greeted = session.state == Session::State::greeting;
  if (session.state == Session::State::open && !carries_on) {
    ++commons_.statistics.sessions_replaced;
    links_.end_session(peer, new_life ? Errc::peer_restarted : Errc::session_reset);
    if (closing_) return;
  }
  commons_.sessions.open(peer, hello);
  waiting_.withdraw(peer);
  Link& link = links_.of(peer, now);
  if (!carries_on) links_.rewind(link, now);
  link.first_meeting = first_meeting;
  link.hello_stamp = hello.stamp;
  link.courtesy.answered();
  // The silence of an earlier life or session is not this one's to answer for.
  if (greeted) link.end_silence(std::min<Duration>(commons_.liveness.silence(peer, now), hello.age), {}, now);
  // The answer may have been on its way for seconds, and its sender dead for as long.
  const Time challenged = Sessions::challenged_at(hello, now);
  commons_.liveness.alive_at(peer, challenged);
  const Duration round_trip = now - challenged;
  // In a crowd's first contact, only hellos may ever meet an empty queue.
  commons_.weather.least_round_trip = std::min(commons_.weather.least_round_trip, round_trip);
  if (hello.holds_open()) {
    confirmed(link, now);
  } else {
    link.out.greeted_in(round_trip, commons_.weather, now);
    send(commons_.sessions.hello_to(peer, hello.stamp, now));  // Out of turn, since data follows it.
    time_repeat(link, now);
  }
  commons_.agenda.look_at(link);
  ++(carries_on ? commons_.statistics.sessions_carried_on : commons_.statistics.sessions_opened);
  if (!carries_on) commons_.client.session_opened(peer, new_life);
}

void Greeter::confirmed(Link& link, Time now) {
  if (link.goodbyes_left == 0) link.courtesy = {};
  link.in.owe(Urgency::soon, now);
  commons_.agenda.look_at(link);
}

void Greeter::take_no_session(const Address& from, std::uint64_t session_id, Time now) {
  const auto peer = commons_.peers.find(from);
  const Session* session = peer ? commons_.sessions.all().find(*peer) : nullptr;
  if (!session || !session->usable() || commons_.sessions.ids_of(*session).outgoing != session_id) return;
  Link& link = links_.of(*peer, now);
  if (link.goodbyes_left != 0) {
    links_.doom(*peer, Errc::closed);
  } else if (!link.courtesy.running()) {
    ++commons_.statistics.sessions_doubted;
    repeat(link, now);
  }
}

void Greeter::send_in_turn(PeerIndex peer, const wire::Hello& hello, HelloQueue::Precedence precedence) {
  if (has_waiting() || (hello.crowd && sent_in_slice_ >= kHellosInSlice)) return waiting_.add(peer, hello, precedence);
  ++sent_in_slice_;
  send(hello);
}

void Greeter::send_waiting(Time now) {
  for (int i = 0; i < kHellosInSlice && !commons_.outbox.full(); ++i) {
    std::optional<wire::Hello> hello = waiting_.next();
    if (!hello) return;
    hello->stamp = wire::stamp_of(now);  // Its echo will prove the peer alive as of now.
    send(*hello);
  }
}

void Greeter::send(const wire::Hello& hello) {
  commons_.weather.in_crowd |= hello.crowd;
  commons_.outbox.send_or_drop(hello.to, wire::sign(hello, commons_.options.job_key));
}

void Greeter::rebuff(const Address& to, Kind kind, std::uint64_t id, Time now) {
  RateLimit& limit = commons_.peers.find(to) ? rebuffs_to_peers_ : rebuffs_to_strangers_;
  if (!limit.allows(now)) return;
  commons_.outbox.send_or_drop(to, wire::make_rebuff(kind, id));
}

}  // namespace sennit::reliable
