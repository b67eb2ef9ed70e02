#pragma once

#include <cstdint>

namespace sennit {

// One row for each counter: its name and what it counts. The rare ones double as the simulator's coverage marks.
// clang-format off
#define SENNIT_STATISTICS(X)                                                                       \
  X(messages_sent, "messages accepted for sending")                                                \
  X(messages_received, "messages placed in a receive")                                             \
  X(packets_sent, "packets handed to the datagram provider")                                       \
  X(packets_received, "packets taken from the datagram provider")                                  \
  X(bytes_sent, "bytes in packets sent")                                                           \
  X(bytes_received, "bytes in packets received")                                                   \
  X(retransmissions, "packets that repeated data")                                                 \
  X(shm_bytes_sent, "bytes sent through shared memory")                                            \
  X(shm_bytes_received, "bytes received through shared memory")                                    \
  X(shm_bytes_fetched, "of those, bytes read straight from the sender's memory")                   \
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
