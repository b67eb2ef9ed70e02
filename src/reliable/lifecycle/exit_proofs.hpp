// Proof that a peer has exited, and hints that it may have.
//
// Proof is a signed notice from the peer's own machine. In the first epoch, one that names the incarnation of a session
// ends that session, however old the notice is. But an incarnation may come back to its address in a later epoch, as
// the successor of an endpoint that was closed, and an attempt to open a session is meant for whoever has the address
// now. So those end only on a notice that echoes a challenge of this very session or attempt, and any other prompts
// that challenge.
//
// An ICMP "port unreachable" ends nothing, because a firewall sends the very same message. From our own
// machine it prompts a witness to look. After a silence longer than any outage that must fail nothing, it is remembered
// as a sign that no proof will come. That silence may have begun before the present attempt.
#pragma once

#include <map>

#include "link/machine_link.hpp"
#include "reliable/send/packet_builder.hpp"
#include "reliable/session/active_session.hpp"
#include "transport/liveness.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::reliable {

class ExitProofs {
 public:
  ExitProofs(const Options& options, const TransportClient& client, Sessions& sessions, const Liveness& liveness,
             link::MachineLink& link, PacketBuilder& packet_builder, Statistics& statistics)
      : options_(options),
        client_(client),
        sessions_(sessions),
        liveness_(liveness),
        link_(link),
        packet_builder_(packet_builder),
        statistics_(statistics) {}

  /// Takes in an exit notice, and aborts the session or the attempt that it proves to be over. A query is ignored.
  /// Returns the address that a valid notice is about.
  [[gnu::noinline]] std::optional<Address> take(ConstBytes packet);
  /// Call when ICMP reports the port of `to` unreachable. `quoted` is the start of the packet of ours that it returns.
  /// That must bear the session's id, or else have been in an envelope that we sealed, as a path trial is.
  [[gnu::noinline]] void take_bounce(const Address& to, ConstBytes quoted, bool in_own_envelope, Time now);
  /// Call when the peer is given up for its silence.
  void note_given_up(PeerIndex peer, Time now);
  /// Changes our challenges, so that an exit notice which answers an earlier one ends no attempt at a session.
  void void_challenges() { ++generation_; }
  /// The number that the peer left for others when it exited, if its exit is known. See `Endpoint::last_words_of`.
  std::optional<std::uint64_t> last_words_of(PeerIndex peer, Time now) const;
  /// See `Transport::words_left_at`.
  std::optional<std::uint64_t> words_left_at(const Address& address) const;
  /// Whether a packet has bounced within the last timeout, when the peer had already been silent for long.
  bool seems_vacant(PeerIndex peer, Time now) const;

 private:
  struct Testimony {
    std::uint64_t last_words = 0;
    /// The peer's incarnation that we had last met when the notice came. The notice is void once we meet a later one.
    std::uint64_t incarnation = 0;
  };

  void take(PeerIndex peer, const Session& session, const wire::ExitNotice& notice);
  void query(PeerIndex peer, const Session& session);
  /// Whether the peer is known to have run. If not, a vacant address may only mean that it has yet to start.
  bool has_started(PeerIndex peer, const Session& session) const;
  /// Whether the peer has been silent for longer than any outage that must fail nothing.
  bool outlasts_outage(PeerIndex peer, const Session& session, Time now) const;
  std::uint64_t challenge_for(PeerIndex peer, const Session& session) const;

  const Options& options_;
  const TransportClient& client_;
  Sessions& sessions_;
  const Liveness& liveness_;
  link::MachineLink& link_;
  PacketBuilder& packet_builder_;
  Statistics& statistics_;

  std::uint64_t generation_ = 0;
  std::map<PeerIndex, Testimony> testimonies_;
  /// The last words in the latest notice about each address of the directory. They prove nothing about a session.
  std::map<Address, std::uint64_t> words_left_;
  std::map<PeerIndex, Time> bounced_at_;
  std::map<PeerIndex, Time> given_up_at_;  ///< When each peer was last given up for its silence.
  /// How many exit queries have been sent about each peer. The count chooses the flow of the next one.
  std::map<PeerIndex, std::uint32_t> queries_;
};

}  // namespace sennit::reliable
