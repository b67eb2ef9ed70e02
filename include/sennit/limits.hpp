#pragma once

#include <cstddef>

namespace sennit {

/// Fixed limits, the same on every provider. Messages, reads and writes may be of any size.
struct Limits {
  static constexpr std::size_t inject_bytes = 16 << 10;    ///< In one `inject`, or one operation with `copy`.
  static constexpr std::size_t buffered_bytes = 64 << 10;  ///< In one send with `buffered`.
  static constexpr std::size_t pieces = 16;                ///< In one scatter-gather list.
  static constexpr std::size_t atomic_bytes = 4 << 10;     ///< In one vector of atomics.
  static constexpr std::size_t peers = 1 << 24;            ///< In one address vector, and so in one job.
  /// While a queue holds this many, peers' writes with immediate data fail, and a multi-receive takes one message.
  static constexpr std::size_t unread_completions = 1 << 20;
};

}  // namespace sennit
