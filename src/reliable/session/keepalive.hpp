// Keepalives over datagrams: what `Liveness` needs to know of a session, and how its probes are sent.
#pragma once

#include "reliable/session/active_sessions.hpp"
#include "reliable/session/exit_proofs.hpp"
#include "reliable/session/hello_sender.hpp"

namespace sennit::reliable {

class Keepalive final : public Liveness::Subject {
 public:
  Keepalive(const TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
            const ProofOfLife& proof_of_life, const paths::Paths& paths, HelloSender& hellos, ExitProofs& exit_proofs,
            ReadyList& ready_list, Statistics& statistics)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        proof_of_life_(proof_of_life),
        paths_(paths),
        hellos_(hellos),
        exit_proofs_(exit_proofs),
        ready_list_(ready_list),
        statistics_(statistics) {}

  bool needs(PeerIndex peer) const override;
  void probe(PeerIndex peer, Time now) override;
  std::optional<Time> found_at(PeerIndex peer) const override { return paths_.found_at(sessions_.address_of(peer)); }
  void give_up(PeerIndex peer, Time now) override;

 private:
  const TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  const ProofOfLife& proof_of_life_;
  const paths::Paths& paths_;
  HelloSender& hellos_;
  ExitProofs& exit_proofs_;
  ReadyList& ready_list_;
  Statistics& statistics_;
};

}  // namespace sennit::reliable
