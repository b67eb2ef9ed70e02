// Keepalives over datagrams: what `Liveness` needs to know of a session, and how a silent peer is asked.
//
// The peer itself is asked as far as the two machines have packets to spare, which in a small job is always. If they
// have none, or the peer stays silent, its machine is asked over the machine link.
#pragma once

#include "reliable/lifecycle/exit_proofs.hpp"
#include "reliable/lifecycle/hello_sender.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class Keepalive final : public Liveness::Subject {
 public:
  Keepalive(const TransportClient& client, Sessions& sessions, ActiveSessions& active_sessions,
            const Liveness& liveness, link::MachineLink& link, ProbePacer& pacer, const NetworkEstimates& network,
            const ProofOfLife& proof_of_life, const paths::Paths& paths, HelloSender& hellos, ExitProofs& exit_proofs,
            const GrantScheduler& grants, ReadyList& ready_list, Statistics& statistics)
      : client_(client),
        sessions_(sessions),
        active_sessions_(active_sessions),
        liveness_(liveness),
        link_(link),
        pacer_(pacer),
        network_(network),
        proof_of_life_(proof_of_life),
        paths_(paths),
        hellos_(hellos),
        exit_proofs_(exit_proofs),
        grants_(grants),
        ready_list_(ready_list),
        statistics_(statistics) {}

  /// Sends the peer a keepalive, or a first hello if there is no session.
  void probe(PeerIndex peer, Time now);

  bool needs(PeerIndex peer) const override;
  bool awaits_answer(PeerIndex peer) const override;
  Liveness::Asked ask(PeerIndex peer, const Liveness::Standing& standing, Time now) override;
  std::optional<Time> found_at(PeerIndex peer) const override { return paths_.found_at(sessions_.address_of(peer)); }
  Time missing_since(PeerIndex peer) const override;
  void give_up(PeerIndex peer, Time now) override;

 private:
  /// When this session may next be sent a keepalive, whatever the other sessions want.
  Time due(PeerIndex peer, const Liveness::Standing& standing, Time now);
  /// Whether the peer cannot be expected to answer all who wait for it. Being behind is not enough if they are few.
  bool is_swamped(PeerIndex peer, const link::MachineLink::Report& report);
  /// Whether this machine has heard that the peer has exited, or that another incarnation has its address.
  bool seems_gone(PeerIndex peer, Time now) const;
  /// Whether a spot check of this peer had better leave our link to the senders that are queued for it.
  bool yields_to_incast(PeerIndex peer, Time now) const;
  link::Pace::Admission admit(PeerIndex peer, const Liveness::Standing& standing, bool is_behind, Time now);

  const TransportClient& client_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  const Liveness& liveness_;
  link::MachineLink& link_;
  ProbePacer& pacer_;
  const NetworkEstimates& network_;
  const ProofOfLife& proof_of_life_;
  const paths::Paths& paths_;
  HelloSender& hellos_;
  ExitProofs& exit_proofs_;
  const GrantScheduler& grants_;
  ReadyList& ready_list_;
  Statistics& statistics_;
};

}  // namespace sennit::reliable
