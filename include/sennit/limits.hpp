#pragma once

#include <cstddef>

namespace sennit {

/// Fixed limits, the same on every provider. Messages, reads, writes and accumulates may be of any size.
struct Limits {
  /// The most bytes in one `inject`, or in one operation with `copy`.
  static constexpr std::size_t inject_bytes = 16 << 10;
  static constexpr std::size_t buffered_bytes = 64 << 10;  ///< The most bytes in one send that is `buffered`.
  static constexpr std::size_t pieces = 16;                ///< The most pieces in one scatter-gather list.
  static constexpr std::size_t dimensions = 4;             ///< The most dimensions in which a strided array has gaps.
  static constexpr std::size_t atomic_bytes = 4 << 10;     ///< The most bytes that one vector of atomics may cover.
  static constexpr std::size_t peers = 1 << 24;            ///< The most peers in one address vector, and so in one job.
  static constexpr std::size_t queue_depth = 1 << 24;      ///< The largest `send_queue` or `receive_queue`.
  /// The number of unread completions in a queue from which peers' writes with immediate data wait, and a multi-receive
  /// takes only one message.
  static constexpr std::size_t unread_completions = 1 << 20;
};

}  // namespace sennit
