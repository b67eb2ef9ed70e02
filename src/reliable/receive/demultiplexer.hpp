#pragma once

#include <optional>

#include "reliable/bundles/open_bundles.hpp"
#include "reliable/lifecycle/exit_proofs.hpp"
#include "reliable/lifecycle/handshake.hpp"
#include "reliable/link_client.hpp"
#include "reliable/receive/packet_input.hpp"

namespace sennit::reliable {

/// If packets have lain unread for longer than this, reading goes before sending and timers. Otherwise, with thousands
/// of peers, probing for ACKs that have already arrived would take all the time. See journal/scale.md.
inline constexpr Duration kFarBehind = std::chrono::milliseconds(2);

/// Cuts an arrival into packets, has the paths layer unwrap those in envelopes, and hands each to its session, to the
/// handshake, to the machine link or to the proofs of exit.
class Demultiplexer {
 public:
  Demultiplexer(const Sessions& sessions, ActiveSessions& active_sessions, PacketInput& packet_input,
                OpenBundles& open_bundles, Handshake& handshake, ExitProofs& exit_proofs, paths::Paths& paths,
                NetworkEstimates& network, ReadLag& read_lag, link::MachineLink& link, LinkClient& link_client,
                Statistics& statistics, Tracer tracer)
      : sessions_(sessions),
        active_sessions_(active_sessions),
        packet_input_(packet_input),
        open_bundles_(open_bundles),
        handshake_(handshake),
        exit_proofs_(exit_proofs),
        paths_(paths),
        network_(network),
        read_lag_(read_lag),
        link_(link),
        link_client_(link_client),
        statistics_(statistics),
        tracer_(tracer) {}

  /// `opened` is what a lane or the short path has opened of the arrival, if anything.
  void take(const Arrival& arrival, const wire::Opened& opened, Time now);

 private:
  /// Takes the `hello` that came behind a session packet, if any did, and returns the peer whose packet it is. If there
  /// is none, the packet has been dealt with.
  std::optional<PeerIndex> admit(const Address& from, ConstBytes packet, ConstBytes hello, std::size_t arrived_bytes,
                                 Time now);
  [[gnu::noinline]] void take_fan_in(const Arrival& arrival, Bytes segment, Time now);

  const Sessions& sessions_;
  ActiveSessions& active_sessions_;
  PacketInput& packet_input_;
  OpenBundles& open_bundles_;
  Handshake& handshake_;
  ExitProofs& exit_proofs_;
  paths::Paths& paths_;
  NetworkEstimates& network_;
  ReadLag& read_lag_;
  link::MachineLink& link_;
  LinkClient& link_client_;
  Statistics& statistics_;
  Tracer tracer_;
  std::optional<paths::Unwrapped> unwrapped_;  ///< The source and contents of the envelope that was opened last.
};

}  // namespace sennit::reliable
