// What passes through the adapter's rings.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/datagram_provider.hpp"

namespace sennit::direct {

/// How the adapter dealt with a descriptor.
enum class CompletionStatus : std::uint8_t {
  ok,
  bad_key,       ///< The buffer's key was never registered, or has been deregistered since.
  out_of_range,  ///< The buffer does not lie within its key's memory.
  malformed,     ///< The descriptor is beyond the adapter's limits, or is a receive buffer that is too small.
};

/// A gather list, which the adapter cuts into packets.
struct SendDescriptor {
  Address to;
  std::vector<BurstPiece> pieces;
  std::size_t packet_bytes = 0;
  std::uint8_t flow = 0;
  bool ecn = false;
};

/// A striding buffer: it takes arrival after arrival, each from the start of a stride, until the largest might not fit.
struct ReceiveDescriptor {
  Bytes buffer;
  MemoryKey key{};
};

struct ReceiveCompletion {
  CompletionStatus status = CompletionStatus::ok;
  /// Whether the adapter has finished with the oldest posted buffer, which the host may then use again.
  bool buffer_returned = false;
  Arrival arrival;  ///< The packets that arrived. Valid only if the status is `ok`.
};

}  // namespace sennit::direct
