// Observers hear what the layers do, for people. Nothing depends on them, and they must not call the layers back.
#pragma once

#include <cstdint>

#include "sennit/completion.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

/// Something unusual that has happened with a peer. Each says what its `detail` holds, if that is not just 0.
enum class TraceEvent : std::uint8_t {
  gap,             ///< A gap has opened in the peer's stream. The detail is its size in bytes.
  retransmission,  ///< We have sent data again. The detail is its size in bytes.
  probe,           ///< An ACK from the peer is overdue, so a probe is sent.
  cwnd_reduction,  ///< The congestion window was reduced, for a loss or an ECN mark in the peer's packets.
  mtu_reductions,  ///< Our packets to the peer have been made smaller. The detail is their new size in bytes.
  session_opened,  ///< A session with the peer has opened.
  session_ended,   ///< The session has ended. The detail is the reason, as an `Errc`.
  rerouted,        ///< Our packets now take another path to the peer.
  grant,           ///< The peer has been granted credit that it asked for.
  read_late,       ///< A packet of the peer's lay unread here for long. The detail is that time in nanoseconds.
};

/// Names an operation between its beginning and its end. Slots are small numbers, and are used again.
struct OperationSlot {
  bool receive;
  std::uint32_t slot;
};

class TraceEventObserver {
 public:
  virtual ~TraceEventObserver() = default;

  virtual void noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept = 0;
};

class OperationObserver {
 public:
  virtual ~OperationObserver() = default;

  virtual void began(OperationSlot operation) noexcept = 0;
  /// Called when an operation completes. For a multi-receive it is called once for each message.
  virtual void ended(OperationSlot operation, const Completion& completion, PeerIndex peer) noexcept = 0;
};

}  // namespace sennit
