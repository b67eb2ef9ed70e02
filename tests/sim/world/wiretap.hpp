// Reads what a process that encrypts puts on the wire. Its peers would only drop a packet that was sealed wrongly, and
// a retransmission would mend the loss, so no checker of the promises could see such a fault.
#pragma once

#include <cstdint>
#include <unordered_map>

#include "sennit/buffers.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

class Wiretap {
 public:
  /// Throws a `Violation` if a session packet is not sealed, or has the nonce of another. It does not look inside
  /// envelopes and bundles.
  void read(Node from, ConstBytes packet);

 private:
  std::unordered_map<std::uint64_t, std::uint64_t> tags_;  ///< The end of each tag, by a hash of session and number.
};

}  // namespace sennit::sim
