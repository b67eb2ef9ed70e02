// Proof that a peer has exited, and hints that it may have.
//
// Proof is a signed notice from the peer's own machine. One that names the incarnation of a session ends that session,
// however old the notice is, since an incarnation never comes back. An attempt to open a session is meant for whoever
// has the address now. So only a notice that echoes a challenge of this very attempt ends it, and any other prompts
// that challenge.
//
// An ICMP "port unreachable" ends nothing, because a firewall sends the very same message. From our own
// machine it prompts a witness to look. After a silence longer than any outage that must fail nothing, it is remembered
// as a sign that no proof will come.
#pragma once

#include <map>

#include "reliable/session/active_session.hpp"
#include "transport/liveness.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::reliable {

class ExitProofs {
 public:
  ExitProofs(const Options& options, const TransportClient& client, Sessions& sessions, const Liveness& liveness,
             PacketBuilder& packet_builder, Statistics& statistics)
      : options_(options),
        client_(client),
        sessions_(sessions),
        liveness_(liveness),
        packet_builder_(packet_builder),
        statistics_(statistics) {}

  /// Takes a packet that `is_about_exit`.
  [[gnu::noinline]] void take(ConstBytes packet);
  /// The machine of `to`, or its firewall, has returned a packet of ours.
  [[gnu::noinline]] void take_bounce(const Address& to, ConstBytes quoted, Time now);
  /// From now on, no answer to an earlier challenge ends an attempt.
  void void_challenges() { ++generation_; }
  /// As `Endpoint::last_words_of`.
  std::optional<std::uint64_t> last_words_of(PeerIndex peer, Time now) const;

 private:
  struct Testimony {
    std::uint64_t last_words = 0;
    std::uint64_t incarnation = 0;  ///< The latest that we had met when it came. A later one makes it void.
  };

  void take(PeerIndex peer, const Session& session, const wire::ExitNotice& notice);
  void query(PeerIndex peer, const Session& session);
  /// Otherwise nobody at its address means that it has yet to start.
  bool has_started(PeerIndex peer, const Session& session) const;
  std::uint64_t challenge_for(PeerIndex peer, const Session& session) const;

  const Options& options_;
  const TransportClient& client_;
  Sessions& sessions_;
  const Liveness& liveness_;
  PacketBuilder& packet_builder_;
  Statistics& statistics_;

  std::uint64_t generation_ = 0;
  std::map<PeerIndex, Testimony> testimonies_;
  std::map<PeerIndex, Time> bounced_at_;
  std::map<PeerIndex, std::uint32_t> queries_;  ///< How many each peer's witness has been sent.
};

}  // namespace sennit::reliable
