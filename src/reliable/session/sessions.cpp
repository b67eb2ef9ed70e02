#include "reliable/session/sessions.hpp"

#include <algorithm>
#include <utility>

#include "reliable/session/active_session.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {
namespace {

// The low bits of a nonce, and of a session id, are the peer's index under a secret mask: finding the session of a
// packet takes no hash table.
constexpr std::uint64_t kIndexBits = PeerTable::kMaxPeers - 1;

std::uint64_t draw(const Secret& incarnation_secret, std::string_view purpose, std::uint64_t which = 0) {
  return incarnation_secret.derive(purpose, {bytes_of(which)});
}

}  // namespace

Sessions::Sessions(const Options& options, const Address& own_address, std::size_t packet_bytes, const PeerTable& peers)
    : options_(options),
      peers_(peers),
      own_address_(own_address),
      packet_bytes_(packet_bytes),
      incarnation_(std::max<std::uint64_t>(draw(options.incarnation_secret, "incarnation"), 1)),
      index_mask_(draw(options.incarnation_secret, "index mask") & kIndexBits),
      id_hash_(load<SipHash::Key>(options.job_key.sign("sennit session id 1", {}).data())) {}

// Both nonces go into the id, because two incarnations of a peer may have been offered the same nonce of ours. So does
// the job's key, because whoever takes a dead peer's port is sent both nonces.
std::uint64_t Sessions::session_id(std::uint64_t receiver_nonce, std::uint64_t sender_nonce) const {
  return receiver_nonce ^ (id_hash_(receiver_nonce, sender_nonce) & ~kIndexBits);
}

PeerIndex Sessions::index_in(std::uint64_t nonce_or_id) const {
  return PeerIndex{static_cast<std::uint32_t>(nonce_or_id & kIndexBits) ^ index_mask_};
}

std::uint64_t Sessions::next_nonce(PeerIndex peer, const Session& session) const {
  const std::uint64_t random =
      draw(options_.incarnation_secret, "nonce", std::uint64_t{session.epoch} << 32 | number(peer));
  return std::max(random & ~kIndexBits, kIndexBits + 1) | (number(peer) ^ index_mask_);
}

std::optional<PeerIndex> Sessions::addressed_by(std::uint64_t id) const {
  const Session* session = sessions_.find(index_in(id));
  if (!session || session->state != Session::State::open) return std::nullopt;
  const std::uint64_t expected =
      session->active ? session->active->ids.incoming : session_id(session->nonce, session->peer_nonce);
  return expected == id ? std::optional(index_in(id)) : std::nullopt;
}

SessionIds Sessions::ids_of(const Session& session) const {
  return {session_id(session.peer_nonce, session.nonce), session_id(session.nonce, session.peer_nonce)};
}

std::optional<PeerIndex> Sessions::connecting_with(std::uint64_t nonce) const {
  const PeerIndex peer = index_in(nonce);
  const Session* session = sessions_.find(peer);
  if (!session || session->state != Session::State::connecting) return std::nullopt;
  return next_nonce(peer, *session) == nonce ? std::optional(peer) : std::nullopt;
}

wire::KeyName Sessions::outgoing_key(const Session& session) const {
  return {session.nonce, session.peer_nonce, incarnation_, session.peer_incarnation};
}

wire::KeyName Sessions::incoming_key(const Session& session) const {
  return {session.peer_nonce, session.nonce, session.peer_incarnation, incarnation_};
}

Time Sessions::challenged_at(const wire::Hello& hello, Time now) {
  return wire::time_of(wire::widen_own_timestamp(hello.echo_timestamp, wire::timestamp_of(now)));
}

Sessions::Verdict Sessions::judge(PeerIndex peer, const wire::Hello& hello, Time now) {
  const Session& session = sessions_[peer];
  if (hello.nonce == 0 || hello.packet_bytes < ProviderLimits::least_packet_bytes) return Verdict::ignore;

  // The peer still offers its half of our session, so it has yet to open it. If a pause has made our confirmation too
  // old for that, one that echoes this hello will do.
  const bool still_offered = hello.nonce == session.peer_nonce && !hello.holds_open();
  if (session.state == Session::State::open && still_offered) return Verdict::reconfirm;

  const Time challenged = challenged_at(hello, now);
  const Time* voided_until = voided_until_.find(peer);
  const bool recent = challenged <= now && now - challenged < options_.settings.peer_timeout &&
                      (voided_until == nullptr || challenged >= *voided_until);
  if (recent && hello.echo == next_nonce(peer, session)) return Verdict::open;

  if (session.state == Session::State::open) {
    const bool this_session = hello.nonce == session.peer_nonce && hello.echo == session.nonce;
    if (this_session && hello.holds_open()) return Verdict::confirmed;
    // It doubts the session before ours. Answering would replace the one that it is about to hear of.
    if (hello.next_nonce == session.peer_nonce) return Verdict::reconfirm;
  }
  // A stale answer is never answered: a replayed first hello could otherwise talk both sides into a new session.
  return hello.holds_open() || hello.echo == 0 ? Verdict::answer : Verdict::ignore;
}

void Sessions::start_connecting(PeerIndex peer) {
  sessions_[peer].state = Session::State::connecting;
  ++live_;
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
             .epoch = session.epoch + 1,
             .packet_bytes = static_cast<std::uint16_t>(std::min<std::size_t>(packet_bytes_, hello.packet_bytes)),
             .state = Session::State::open};
  if (options_.settings.encrypt) replay_floor(peer) = 0;
  if (options_.on_meeting) options_.on_meeting(peers_.address_of(peer));
  if (session.active == nullptr) return;
  session.active->ids = ids_of(session);
  session.active->replay_window = {};
}

void Sessions::close(PeerIndex peer) {
  Session& session = sessions_[peer];
  if (session.state != Session::State::closed) --live_;
  session = {.peer_incarnation = session.peer_incarnation, .epoch = session.epoch + 1};
}

wire::Hello Sessions::hello_to(PeerIndex peer, wire::Timestamp peer_timestamp, Time now) {
  const Session& session = sessions_[peer];
  const bool open = session.state == Session::State::open;
  return {.nonce = open ? session.nonce : next_nonce(peer, session),
          .echo = open ? session.peer_nonce : 0,
          .next_nonce = open ? next_nonce(peer, session) : 0,
          .incarnation = incarnation_,
          .timestamp = wire::timestamp_of(now),
          .echo_timestamp = peer_timestamp,
          .from = own_address_,
          .to = peers_.address_of(peer),
          .packet_bytes = static_cast<std::uint16_t>(packet_bytes_),
          .epoch = options_.epoch,
          .encrypted = options_.settings.encrypt,
          .first_session = open && session.active != nullptr && session.active->first_session};
}

wire::Hello Sessions::answer_to(PeerIndex peer, const wire::Hello& hello, Time now) {
  wire::Hello answer = hello_to(peer, hello.timestamp, now);
  if (answer.holds_open()) answer.nonce = std::exchange(answer.next_nonce, 0);
  answer.first_session = sessions_[peer].peer_incarnation != hello.incarnation;
  answer.echo = hello.holds_open() ? hello.next_nonce : hello.nonce;
  return answer;
}

}  // namespace sennit::reliable
