#pragma once

#include <cstdint>

namespace sennit {

// One row for each counter: its name and what it counts. The rare ones double as the simulator's coverage marks.
// clang-format off
#define SENNIT_STATISTICS(X)                                                                       \
  X(messages_sent, "messages accepted for sending")                                                \
  X(messages_received, "messages placed in a receive")                                             \
  X(messages_pulled, "messages of which some part was sent only after the match")                  \
  X(messages_truncated, "messages that were longer than their receives")                           \
  X(deliveries_broken, "receives that were half filled when their session ended")                  \
  X(posts_backpressured, "posting calls that returned try_again")                                    \
  X(posts_fenced, "operations that waited behind a fence")                                         \
  X(unexpected_with_payload, "unexpected messages kept with their eager parts")                              \
  X(unexpected_header_only, "unexpected messages kept without payload")                                      \
  X(unexpected_held, "unexpected messages left with their senders")                                          \
  X(unexpected_matched_in_flight, "unexpected messages matched while their eager parts were arriving")       \
  X(unexpected_purged, "unexpected messages dropped with their session")                                     \
  X(match_requests_sent, "receives and peeks told to senders that hold messages")                           \
  X(candidates_accepted, "held messages that answered a match request")                            \
  X(candidates_declined, "held messages proposed for a match request and declined")                \
  X(held_headers_resent, "held messages announced again when there was room")                            \
  X(held_bypassed, "messages matched at once although their sender held earlier ones")             \
  X(peeks_deferred, "peeks that had to ask senders that hold messages")                            \
  X(rma_window_reopened, "times that reads, writes or atomics had waited for earlier answers")  \
  X(rma_refused, "peers' reads, writes and atomics that got an error")                        \
  X(rma_cut_short, "peers' reads and writes whose region closed midway")                      \
  X(records_rejected, "records that were malformed, and ended their session")                       \
  X(packets_sent, "packets handed to the datagram provider")                                       \
  X(packets_received, "packets taken from the datagram provider")                                  \
  X(bytes_sent, "bytes in packets sent")                                                           \
  X(bytes_received, "bytes in packets received")                                                   \
  X(retransmissions, "packets that repeated data")                                                 \
  X(probes, "probes sent because an answer was overdue")                                           \
  X(keepalives, "probes sent to quiet peers")                                                 \
  X(grants, "grants issued to waiting senders")                                                    \
  X(grants_repeated, "reminders of a grant that went unused")                                      \
  X(grants_taken_back, "grants that stayed unused, and were given to others")                      \
  X(requests_turned_away, "requests for a grant that found the queue full")                        \
  X(sends_deferred, "times that sending to a peer waited for working state")                       \
  X(cwnd_reductions, "times that congestion reduced the congestion window")                                \
  X(packets_ecn_marked, "packets that a switch had marked as having met congestion")                \
  X(packets_reordered, "packets that came late without being lost")                                \
  X(mtu_reductions, "times that packets were made smaller because large ones were dropped")            \
  X(ecn_suspended, "times that ECN was given up towards a machine, until a ping with it passed")   \
  X(offload_suspended, "the same for segmentation offload")                                        \
  X(path_trials, "challenges sent to try another path to a silent peer")                                      \
  X(paths_changed, "times that a peer moved to another flow, adapter or relay")                    \
  X(detours_taken, "of those, moves to a relay")                                                   \
  X(adapters_failed, "times that a peer's traffic left a pair of adapters which had stopped answering") \
  X(bytes_on_lanes, "bulk sent by lanes") \
  X(bytes_by_workers, "bulk sent or received by the lanes' own threads") \
  X(bytes_striped, "bulk sent by adapters other than the first")                                   \
  X(packets_relayed, "packets forwarded for others")                                               \
  X(relay_refusals, "packets not forwarded or answered: over budget, or not allowed")              \
  X(dropped_envelopes, "envelopes that were damaged, forged, or relayed with detours off")         \
  X(bundles_sent, "sends that took packets for several processes of one machine")                  \
  X(packets_bundled, "packets in those bundles")                                                   \
  X(packets_handed_on, "packets taken out of bundles, for this process or its neighbours")         \
  X(packets_sent_on, "of those, packets for a process that slept or had no room")                  \
  X(turns_parked, "small sends left for a neighbour to take to a busy receiver") \
  X(carriers_missed, "times that such sends left without a grant, since no carrier took them") \
  X(packets_fanned_in, "packets of a machine's processes that came here in one bundle") \
  X(packets_predicted, "small packets that were taken in by the short path") \
  X(offset_wraps, "packets in which the stream offset wrapped")                                    \
  X(hellos_repeated, "handshake packets sent again")                                               \
  X(sessions_reconfirmed, "sessions checked because the peer seemed not to hold them")                 \
  X(sessions_carried_on, "sessions that the peer never held, renamed without a failure")            \
  X(sessions_replaced, "open sessions replaced by a newer one")                                    \
  X(dropped_corrupt, "packets with a bad checksum or tag")                                         \
  X(dropped_replayed, "encrypted packets that had arrived before, or were behind the window")      \
  X(dropped_malformed, "packets that were malformed")                                              \
  X(dropped_foreign, "hellos without the job's key, or at odds about encryption")                  \
  X(dropped_stale_hello, "hellos that answered no current challenge")                              \
  X(unlisted_turned_away, "handshakes from new addresses beyond SENNIT_UNLISTED_PEERS")            \
  X(dropped_too_old, "packets that may have been on their way for longer than the peer timeout") \
  X(dropped_no_session, "packets for no open session, as from an old incarnation")                        \
  X(dropped_duplicate, "packets whose data had arrived before")                                    \
  X(dropped_no_room, "packets ahead of a loss for which there was no room")                        \
  X(dropped_by_kernel, "packets, or merged runs of them, that found the socket's buffer full")     \
  X(dropped_by_adapter, "packets that found no buffer posted in the adapter")                      \
  X(shm_bytes_sent, "bytes sent through shared memory")                                            \
  X(shm_bytes_received, "bytes received through shared memory")                                    \
  X(shm_single_copy_bytes, "of those, bytes read straight from the sender's memory")                   \
  X(introductions, "sessions opened by sending at once, without a challenge") \
  X(sessions_opened, "sessions opened")                                                            \
  X(sessions_failed, "sessions, or attempts at one, that failed")
// clang-format on

/// An endpoint's counters since it was opened.
struct Statistics {
#define SENNIT_FIELD(name, help) std::uint64_t name = 0;
  SENNIT_STATISTICS(SENNIT_FIELD)
#undef SENNIT_FIELD

  /// Calls `visit(name, help, value)` for each counter.
  template <class Visit>
  void for_each(Visit visit) const {
#define SENNIT_VISIT(name, help) visit(#name, help, name);
    SENNIT_STATISTICS(SENNIT_VISIT)
#undef SENNIT_VISIT
  }
};

}  // namespace sennit
