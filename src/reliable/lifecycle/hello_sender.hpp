#pragma once

#include <deque>

#include "base/rate_limit.hpp"
#include "reliable/lifecycle/proof_of_life.hpp"
#include "reliable/send/packet_builder.hpp"

namespace sennit::reliable {

/// Sends the packets that travel outside any session: hellos, which it queues and signs, and rejections, whose rate it
/// bounds.
class HelloSender {
 public:
  HelloSender(Sessions& sessions, const ProofOfLife& proof_of_life, ProbePacer& pacer, PacketBuilder& packet_builder,
              paths::Paths& paths, const Secret& job_key)
      : sessions_(sessions),
        proof_of_life_(proof_of_life),
        pacer_(pacer),
        packet_builder_(packet_builder),
        paths_(paths),
        job_key_(job_key) {}

  /// Sends one hello that challenges the peer to open a session.
  void send_first(PeerIndex peer, Time now);
  /// Queues a hello, which is padded if it `echoes_padded` or the peer is long silent. An answer waits for
  /// `send_unsent`, and any other hello is sent at once.
  void send(PeerIndex peer, wire::Hello hello, bool echoes_padded, Time now, const paths::Turn& turn = {});
  /// Tells the peer, whose nonce this is, that its incarnation has been replaced.
  void dismiss(PeerIndex peer, std::uint64_t peer_nonce, Time now);
  /// Whether any hello is queued: an answer, or one for which the provider had no room.
  bool has_unsent() const { return !unsent_.empty(); }
  std::size_t unsent() const { return unsent_.size(); }
  [[gnu::noinline]] void send_unsent(std::size_t most, Time now);

  /// Tells the sender of the packet with this `id` that it was not accepted, unless too many have been told so lately.
  /// The answer is never larger than `asked_bytes`, the size in which that packet arrived.
  void reject(const Address& to, wire::Kind kind, std::uint64_t id, std::size_t asked_bytes, Time now,
              std::uint8_t version = kWireVersion);
  /// Tells a peer that the session is over whose packets bore this id. Returns false if the provider has no room.
  bool reset(const Address& to, std::uint64_t session_id, Time now);
  /// The answer to a FIN is what any later copy of it will draw too.
  void answer_fin(const ActiveSession& active, Time now) { reset(*active.address, active.ids.incoming, now); }

  bool long_silent(PeerIndex peer, Time now) const { return proof_of_life_.long_silent(peer, now); }

 private:
  Sessions& sessions_;
  const ProofOfLife& proof_of_life_;
  ProbePacer& pacer_;
  PacketBuilder& packet_builder_;
  paths::Paths& paths_;
  const Secret& job_key_;

  std::deque<std::pair<wire::Hello, paths::Turn>> unsent_;  ///< The queued hellos, in the order in which they leave.
  RateLimit rejections_to_peers_{std::chrono::microseconds(500), 64};
  /// Limits the rate of rejections to addresses that are not in the peer table. It is low because one to a forged
  /// address on our own subnet holds room in the socket until ARP gives up (journal/security.md).
  RateLimit rejections_to_unknown_{std::chrono::milliseconds(50), 64};
};

}  // namespace sennit::reliable
