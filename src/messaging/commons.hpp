#pragma once

#include <algorithm>
#include <cstdint>

#include "messaging/buffer_pool.hpp"
#include "messaging/links.hpp"
#include "messaging/notices.hpp"
#include "messaging/sink.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "transport/observer.hpp"

namespace sennit::messaging {

/// What may be held of copies: injects, operations with `copy`, and atomics' operands.
inline constexpr std::size_t kCopyBytes = 2 << 20;
/// About a millisecond, so that ages wrap after 52 days.
inline constexpr Duration kAgeUnit{1 << 20};

/// What every mechanism of one messenger uses.
struct Commons {
  /// Two million receipts: a peer that lets more pile up is not taking them.
  static constexpr std::size_t kNoticeBlocks = 1 << 17;

  Commons(const Settings& settings, Statistics& statistics, Sink& sink, std::size_t most_open_links)
      : statistics(statistics),
        sink(sink),
        eager_bytes(std::min(settings.eager_bytes, BufferPool::kLargest)),
        buffers(std::max(settings.early_bytes, settings.early_bytes + kCopyBytes)),
        links(most_open_links),
        notices(links, std::max(kNoticeBlocks, settings.receive_queue)) {}

  /// Hands a completion to the sink, unless nobody would hear of it.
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
  Links links;
  Notices notices;
  const Time* clock = &kNever;  ///< Only for ages.
  OperationObserver* observer = nullptr;
  bool closing = false;
  std::uint64_t canceled_by_closing = 0;
};

}  // namespace sennit::messaging
