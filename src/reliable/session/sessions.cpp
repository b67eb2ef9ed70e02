#include "reliable/session/sessions.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "reliable/session/active_session.hpp"
#include "sennit/datagram_provider.hpp"
#include "wire/cipher_choice.hpp"
#include "wire/packet_key.hpp"

namespace sennit::reliable {
namespace {

// The low bits of a nonce, and of a session id, are the short hash of the peer's address under a secret mask. So the
// peer table finds the session of a packet from whichever port it comes.
constexpr std::uint64_t kPeerBits = PeerTable::kMaxPeers - 1;

SipHash keyed_hash(const Secret& job_key, std::string_view purpose) {
  return SipHash(load<SipHash::Key>(job_key.sign(purpose, {}).data()));
}

/// By how much older than it is a peer's introduction would seem to us, if it counted from there and left when we did.
Duration looseness(const Milestone& origin, Time now) {
  return origin.left - origin.entered + (now - origin.left) / kPartsPerDrift;
}

}  // namespace

Sessions::Sessions(const Options& options, const Address& own_address, std::size_t packet_bytes, const PeerTable& peers)
    : options_(options),
      peers_(peers),
      own_address_(own_address),
      packet_bytes_(packet_bytes),
      id_hash_(keyed_hash(options.job_key, "sennit session id 1")),
      nonce_hash_(keyed_hash(options.job_key, "sennit nonce 1")),
      mask_hash_(keyed_hash(options.job_key, "sennit peer mask 1")),
      seed_(seed_of(options.incarnation, own_address)) {}

// The mask is a keyed hash of the high bits, so one nonce or id gives away no bit of any other.
std::uint64_t Sessions::toggle_peer_bits(std::uint64_t nonce_or_id) const {
  return nonce_or_id ^ (mask_hash_(nonce_or_id & ~kPeerBits, 0) & kPeerBits);
}

// Both nonces go into the id, because two incarnations of a peer may have been offered the same nonce of ours. So does
// the job's key, because whoever takes a dead peer's port is sent both nonces.
std::uint64_t Sessions::session_id(std::uint64_t receiver_nonce, std::uint64_t sender_nonce) const {
  return toggle_peer_bits(toggle_peer_bits(receiver_nonce) ^ (id_hash_(receiver_nonce, sender_nonce) & ~kPeerBits));
}

std::uint64_t Sessions::seed_of(std::uint64_t incarnation, const Address& address) const {
  return nonce_hash_(incarnation, PeerTable::hash_of(address));
}

// A peer's nonce is foreseen with our own offer. If the peer's differs, our introduction does not echo its nonce, so it
// is turned down before any packet is opened, and the handshake settles the suite.
std::uint64_t Sessions::nonce_for(std::uint64_t seed, const Address& peer, std::uint32_t epoch) const {
  const std::uint64_t offer = wire::offers_aegis(options_.settings) ? wire::kOffersAegis : 0;
  const std::uint64_t hash = PeerTable::hash_of(peer);
  const std::uint64_t drawn =
      std::max(nonce_hash_(seed + epoch, hash) & ~kPeerBits & ~wire::kOffersAegis, kPeerBits + 1);
  return toggle_peer_bits(offer | drawn | (hash & kPeerBits));
}

std::uint64_t Sessions::next_nonce(PeerIndex peer, const Session& session) const {
  return nonce_for(seed_, peers_.address_of(peer), session.epoch);
}

template <class Predicate>
std::optional<PeerIndex> Sessions::find_peer(std::uint64_t nonce_or_id, Predicate matches) const {
  return peers_.find_if(toggle_peer_bits(nonce_or_id) & kPeerBits, [&](PeerIndex peer) {
    const Session* session = sessions_.find(peer);
    return session != nullptr && matches(peer, *session);
  });
}

std::optional<PeerIndex> Sessions::addressed_by(std::uint64_t id) const {
  return find_peer(id, [&](PeerIndex, const Session& session) {
    if (session.state != Session::State::open) return false;
    return id == (session.active ? session.active->ids.incoming : session_id(session.nonce, session.peer_nonce));
  });
}

ActiveSession* Sessions::active_for(std::uint64_t id) const {
  ActiveSession* active = nullptr;
  const auto matches = [&](PeerIndex, const Session& session) {
    active = session.active;
    return active != nullptr && active->ids.incoming == id;
  };
  return find_peer(id, matches) ? active : nullptr;
}

SessionIds Sessions::ids_of(const Session& session) const {
  return {session_id(session.peer_nonce, session.nonce), session_id(session.nonce, session.peer_nonce)};
}

std::optional<PeerIndex> Sessions::connecting_with(std::uint64_t nonce) const {
  return find_peer(nonce, [&](PeerIndex peer, const Session& session) {
    if (session.state == Session::State::connecting) return next_nonce(peer, session) == nonce;
    return session.nonce == nonce && !session.took_packet && session.active != nullptr &&
           session.active->confirmation.introduces();
  });
}

// An introduction counts by the peer's clock, from a moment that is known to have followed one of ours.
Time Sessions::earliest_sent(const wire::Hello& hello) const {
  if (!hello.introduction) return age_clock_.earliest(challenged_at(hello));
  const Milestones* milestones = hello.milestone != 0 ? options_.milestones() : nullptr;
  const std::optional<Time> entered = milestones != nullptr ? milestones->entered_at(hello.milestone) : std::nullopt;
  if (hello.milestone != 0 && !entered) return options_.born;  // Its count may have begun before our birth.
  const Duration since = wire::time_of(hello.echo_timestamp).time_since_epoch();
  return (entered ? age_clock_.earliest(*entered) : options_.born) + since - since / kPartsPerDrift;
}

// Only the peer knows how long it has waited in a collective. So the naming is preferred while it leaves time enough.
Milestone Sessions::origin(Time now) const {
  const Milestone naming{.entered = options_.born, .left = options_.named_by()};
  const Milestones* milestones = looseness(naming, now) >= age_limit() / 2 ? options_.milestones() : nullptr;
  const std::optional<Milestone> last = milestones != nullptr ? milestones->last_left() : std::nullopt;
  return last && looseness(*last, now) < looseness(naming, now) ? *last : naming;
}

void Sessions::read_clock(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Time sent = earliest_sent(hello), present = age_clock_.present(now);
  if (sent <= present) clocks_[peer].sent_after(hello.timestamp, sent, present, age_limit());
}

bool Sessions::is_fresh(PeerIndex peer, const Session& session, const wire::Hello& hello, Time now) const {
  const Duration age = age_clock_.present(now) - earliest_sent(hello);
  if (age < Duration::zero() || age >= age_limit()) return false;
  if (!options_.admits(peer, {hello.incarnation, hello.seat, hello.age + age})) return false;
  if (hello.introduction) {
    // It answers no challenge. So it is taken only while nothing here speaks of another incarnation at its address.
    const std::uint64_t named = options_.named_incarnation(peer);
    return !session.needs_challenge && (named == 0 || named == hello.incarnation);
  }
  const Time* voided_until = voided_until_.find(peer);
  return voided_until == nullptr || challenged_at(hello) >= *voided_until;
}

Sessions::Verdict Sessions::judge(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = sessions_[peer];
  if (hello.nonce == 0 || hello.packet_bytes < ProviderLimits::least_packet_bytes) return Verdict::ignore;

  // The peer still offers its half of our session, so it has yet to open it. If a pause has made our confirmation too
  // old for that, one that echoes this hello will do.
  const bool still_offered = hello.nonce == session.peer_nonce && !hello.holds_open();
  if (session.state == Session::State::open && still_offered) return Verdict::reconfirm;

  if (hello.echo == next_nonce(peer, session) && is_fresh(peer, session, hello, now)) return Verdict::open;

  if (session.state == Session::State::open) {
    const bool this_session = hello.nonce == session.peer_nonce && hello.echo == session.nonce;
    if (this_session && hello.holds_open()) return Verdict::ignore;
    // It doubts the session before ours. Answering would replace the one that it is about to hear of.
    if (hello.next_nonce == session.peer_nonce) return Verdict::reconfirm;
  }
  // A stale answer is never answered: a replayed first hello could otherwise talk both sides into a new session.
  return hello.holds_open() || hello.echo == 0 ? Verdict::answer : Verdict::ignore;
}

void Sessions::start_connecting(PeerIndex peer) {
  SENNIT_ASSERT(sessions_[peer].state == Session::State::closed);
  sessions_[peer].state = Session::State::connecting;
  ++live_;
}

std::optional<wire::Hello> Sessions::foresee_answer(PeerIndex peer, Time now) {
  const Session& session = sessions_[peer];
  const std::uint64_t named = options_.named_incarnation(peer);
  if (named == 0 || session.needs_challenge || options_.is_replaced(named)) return std::nullopt;
  // The processes of a job are of much the same age. If we could not take the peer's introduction, it will not take
  // ours.
  if (looseness(origin(now), now) >= age_limit()) return std::nullopt;
  return wire::Hello{.nonce = nonce_for(seed_of(named, peers_.address_of(peer)), own_address_, 0),
                     .echo = next_nonce(peer, session),
                     .incarnation = named,
                     .packet_bytes = static_cast<std::uint16_t>(packet_bytes_)};
}

void Sessions::open(PeerIndex peer, const wire::Hello& hello) {
  Session& session = sessions_[peer];
  if (session.state == Session::State::closed) ++live_;
  session = {.nonce = hello.echo,
             .peer_nonce = hello.nonce,
             .peer_incarnation = hello.incarnation,
             .sent = options_.first_offset,
             .received = options_.first_offset,
             .active = session.active,
             .epoch = session.epoch + 1U,
             .needs_challenge = true,
             .took_packet = session.took_packet && session.peer_incarnation == hello.incarnation,
             .packet_bytes = static_cast<std::uint16_t>(std::min<std::size_t>(packet_bytes_, hello.packet_bytes)),
             .state = Session::State::open,
             .close_reason = session.close_reason};  // The client may have aborted as it heard of the last one's end.
  clocks_[peer] = {};
  if (options_.on_meeting) options_.on_meeting(peers_.address_of(peer));
  if (session.active != nullptr) session.active->ids = ids_of(session);
}

void Sessions::close(PeerIndex peer) {
  Session& session = sessions_[peer];
  SENNIT_ASSERT(session.active == nullptr && (session.state == Session::State::closed || live_ != 0));
  if (session.state != Session::State::closed) --live_;
  session = {.peer_incarnation = session.peer_incarnation,
             .epoch = session.epoch + 1U,
             .needs_challenge = true,
             .took_packet = session.took_packet};
}

void Sessions::abort(PeerIndex peer, Errc reason) {
  Session& session = sessions_[peer];
  if (session.close_reason != Errc::ok) return;
  aborted_.push_back(peer);
  session.close_reason = reason;
}

std::optional<PeerIndex> Sessions::next_aborted() {
  while (!aborted_.empty()) {
    const PeerIndex peer = aborted_.back();
    aborted_.pop_back();
    if (sessions_[peer].close_reason != Errc::ok) return peer;
  }
  return std::nullopt;
}

void Sessions::void_challenges(PeerIndex peer, Time now) {
  require_challenge(peer);
  voided_until_[peer] = wire::time_of(wire::Hello::stamp(now, false));
}

wire::Hello Sessions::hello_to(PeerIndex peer, wire::Timestamp peer_timestamp, Time now) {
  const Session& session = sessions_[peer];
  const bool open = session.state == Session::State::open;
  const bool introduces = open && session.active != nullptr && session.active->confirmation.introduces();
  const Milestone from = introduces ? origin(now) : Milestone{};
  const Duration since = std::max(now - from.left, Duration::zero());
  return {.nonce = open ? session.nonce : next_nonce(peer, session),
          .echo = open ? session.peer_nonce : 0,
          .next_nonce = open ? next_nonce(peer, session) : 0,
          .incarnation = incarnation(),
          .seat = options_.seat(),
          .age = age_clock_.present(now) - options_.born,
          .timestamp = wire::Hello::stamp(now, false),
          .echo_timestamp = introduces ? wire::timestamp_of(Time(since)) : peer_timestamp,
          .milestone = from.id,
          .from = own_address_,
          .to = peers_.address_of(peer),
          .packet_bytes = static_cast<std::uint16_t>(packet_bytes_),
          .epoch = options_.epoch,
          .encrypted = options_.settings.encrypt,
          .nothing_taken = !session.took_packet,
          .introduction = introduces};
}

std::vector<std::byte> Sessions::sealed_confirmation(const ActiveSession& active, Time now) {
  return wire::sign(hello_to(active.peer, active.confirmation.echo(), now), options_.job_key);
}

wire::Hello Sessions::answer_to(PeerIndex peer, const wire::Hello& hello, Time now) {
  wire::Hello answer = hello_to(peer, hello.timestamp, now);
  if (answer.holds_open()) answer.nonce = std::exchange(answer.next_nonce, 0);
  // The peer may open a session with this answer, so a late introduction must not take our nonce first.
  require_challenge(peer);
  answer.nothing_taken |= sessions_[peer].peer_incarnation != hello.incarnation;
  answer.introduction = false;
  answer.echo_timestamp = hello.timestamp;
  answer.echo = hello.holds_open() ? hello.next_nonce : hello.nonce;
  return answer;
}

wire::Hello Sessions::dismissal_of(PeerIndex peer, std::uint64_t peer_nonce, Time now) {
  wire::Hello dismissal = hello_to(peer, 0, now);
  dismissal.nonce = dismissal.next_nonce = 0;
  dismissal.echo = peer_nonce;
  dismissal.introduction = false;
  dismissal.dismissal = true;
  return dismissal;
}

}  // namespace sennit::reliable
