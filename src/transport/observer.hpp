// Observers hear what the layers do, for people. Nothing depends on them, and they must not call the layers back.
#pragma once

#include <cstdint>

#include "sennit/completion.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

/// Something out of the ordinary with a peer, and what its `detail` is.
enum class TraceEvent : std::uint8_t {
  gap,             ///< Bytes of the peer's that were skipped: lost, or overtaken.
  retransmission,  ///< Bytes sent again.
  probe,           ///< 0. An answer is overdue.
  cwnd_reduction,  ///< 0. A loss from this peer looked like a full queue.
  mtu_reductions,  ///< Their new size.
  session_opened,  ///< 0.
  session_ended,   ///< An `Errc`.
  rerouted,        ///< 0. Its path has changed.
  grant,           ///< 0. It has been given the credit that it asked for.
  read_late,       ///< For how many nanoseconds a packet of the peer's lay here before we read it.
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
  /// A multi-receive ends once for each message.
  virtual void ended(OperationSlot operation, const Completion& completion, PeerIndex peer) noexcept = 0;
};

}  // namespace sennit
