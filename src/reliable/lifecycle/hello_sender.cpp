#include "reliable/lifecycle/hello_sender.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kMostUnsent = 16384;  // Beyond that, a hello is lost like any other.

bool is_answer(const wire::Hello& hello) { return hello.echo != 0 && !hello.holds_open(); }

}  // namespace

void HelloSender::send_first(PeerIndex peer, Time now) {
  send(peer, sessions_.hello_to(peer, 0, now), false, now, {.is_probe = true});
}

// A hello that echoes a padded one is padded too, so that it proves liveness even to a peer whose session is in doubt
// (see proof_of_life.hpp).
void HelloSender::send(PeerIndex peer, wire::Hello hello, bool echoes_padded, Time now, const paths::Turn& turn) {
  hello.padded = echoes_padded || proof_of_life_.long_silent(peer, now);
  if (unsent_.size() >= kMostUnsent) return;
  if (hello.padded && hello.echo == 0) pacer_.sent_probe(peer, now);
  // Answering thousands of first hellos as they are read would leave all that came after them unread for seconds. So
  // answers wait for a turn of sending, and those that are proofs of liveness go first.
  is_answer(hello) && !hello.padded ? unsent_.emplace_back(hello, turn) : unsent_.emplace_front(hello, turn);
  if (!is_answer(hello)) send_unsent(1, now);
}

void HelloSender::dismiss(PeerIndex peer, std::uint64_t peer_nonce, Time now) {
  const wire::Hello dismissal = sessions_.dismissal_of(peer, peer_nonce, now);
  packet_builder_.send_or_drop(paths_.depart(dismissal.to, {}, now), wire::sign(dismissal, job_key_));
}

void HelloSender::send_unsent(std::size_t most, Time now) {
  for (; most != 0 && !unsent_.empty() && !packet_builder_.full(); --most) {
    auto& [hello, turn] = unsent_.front();
    const Session& session = sessions_[*sessions_.peer_at(hello.to)];
    if (is_answer(hello) && session.usable() && session.peer_nonce == hello.echo) {
      unsent_.pop_front();  // The answer to a repeat has overtaken it.
      continue;
    }
    hello.timestamp = wire::Hello::stamp(now, hello.padded);
    const paths::Departure departure = paths_.depart(hello.to, turn, now);
    if (!packet_builder_.send_or_drop(departure, wire::sign(hello, job_key_, !departure.envelope.empty()))) return;
    unsent_.pop_front();
  }
}

void HelloSender::reject(const Address& to, wire::Kind kind, std::uint64_t id, std::size_t asked_bytes, Time now,
                         std::uint8_t version) {
  RateLimit& limit = sessions_.peer_at(to) ? rejections_to_peers_ : rejections_to_unknown_;
  if (!limit.allows(now)) return;
  // A packet that is so small came in no envelope, and so by the direct path.
  const bool must_go_bare = asked_bytes < wire::Envelope::kBytes + wire::kPrefixBytes;
  packet_builder_.send_or_drop(
      must_go_bare ? paths::Departure{.to = to} : paths_.depart(to, {.needs_source = true}, now),
      wire::make_rejection(kind, id, version));
}

bool HelloSender::reset(const Address& to, std::uint64_t session_id, Time now) {
  return packet_builder_.send_or_drop(paths_.depart(to, {.needs_source = true}, now),
                                      wire::make_rejection(wire::Kind::stateless_reset, session_id));
}

}  // namespace sennit::reliable
