// What passes through the adapter's rings.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/datagram_provider.hpp"

namespace sennit::direct {

/// How the adapter dealt with a descriptor.
enum class CompletionStatus : std::uint8_t {
  ok,
  bad_key,       ///< Never registered, or deregistered since.
  out_of_range,  ///< The buffer does not lie within its key's memory.
  malformed,     ///< Beyond the adapter's limits, or a receive buffer that is too small.
};

/// A gather list, which the adapter cuts into packets.
struct SendDescriptor {
  Address to;
  std::vector<BurstPiece> pieces;
  std::size_t packet_bytes = 0;
  std::uint8_t flow = 0;
};

/// A striding buffer: it takes arrival after arrival, each from the start of a stride, until the largest might not fit.
struct ReceiveDescriptor {
  Bytes buffer;
  MemoryKey key{};
};

struct ReceiveCompletion {
  CompletionStatus status = CompletionStatus::ok;
  bool buffer_returned = false;  ///< The adapter is done with the oldest posted buffer.
  Arrival arrival;               ///< If the status is ok.
};

}  // namespace sennit::direct
