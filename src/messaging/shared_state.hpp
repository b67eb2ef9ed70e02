#pragma once

#include <algorithm>
#include <cstdint>

#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "transport/observer.hpp"

namespace sennit::messaging {

/// The budget in bytes for the library's copies of outgoing data: injects, operations with `copy`, and atomics'
/// operands.
inline constexpr std::size_t kCopyBytes = 2 << 20;
/// The unit in which the ages of operations are kept: about a millisecond, so that 32 bits wrap after 52 days.
inline constexpr Duration kAgeUnit{1 << 20};

/// What every mechanism of one messenger uses.
struct SharedState {
  /// The most blocks of control messages that may be queued for one peer. They hold two million delivery ACKs, so a
  /// peer that lets more pile up is not reading.
  static constexpr std::size_t kControlMessageBlocks = 1 << 17;

  SharedState(const Settings& settings, Statistics& statistics, Sink& sink, std::size_t most_expanded_peers)
      : statistics(statistics),
        sink(sink),
        eager_bytes(std::min(settings.eager_bytes, BufferPool::kLargest)),
        buffers(std::max(settings.unexpected_bytes, settings.unexpected_bytes + kCopyBytes)),
        peer_states(most_expanded_peers),
        control_messages(peer_states, std::max(kControlMessageBlocks, settings.receive_queue)) {}

  /// Hands a completion to the sink, unless it is the success of a quiet operation that has no counter.
  void report(Completion& completion, PeerIndex peer, Counter* counter, bool quiet) {
    const bool enqueue = !quiet || !completion.status.ok();
    if (closing && completion.status == Errc::canceled) ++canceled_by_closing;
    if (enqueue || counter) sink.completed(completion, peer, counter, enqueue);
  }

  /// The time, in wrapping units of `kAgeUnit`.
  std::uint32_t stamp() const {
    return static_cast<std::uint64_t>(clock->time_since_epoch().count()) / kAgeUnit.count();
  }

  void note_beginning(OperationSlot operation) const {
    if (observer != nullptr) [[unlikely]] {
      observer->began(operation);
    }
  }
  void note_end(OperationSlot operation, const Completion& completion, PeerIndex peer) const {
    if (observer != nullptr) [[unlikely]] {
      observer->ended(operation, completion, peer);
    }
  }

  Statistics& statistics;
  Sink& sink;
  const std::uint64_t eager_bytes;
  BufferPool buffers;
  PeerStates peer_states;
  ControlMessages control_messages;
  /// The caller's rough clock, which is read only to tell the ages of pending operations.
  const Time* clock = &kNever;
  OperationObserver* observer = nullptr;
  bool closing = false;
  std::uint64_t canceled_by_closing = 0;
};

}  // namespace sennit::messaging
