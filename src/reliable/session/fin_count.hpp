#pragma once

#include <cstdint>
#include <utility>

#include "base/assert.hpp"

namespace sennit::reliable {

/// How far one session has got with closing. graceful_close.hpp has the algorithm.
class FinCount {
 public:
  /// Returns true on the first call only: a closing session asks once for the ACK of the rest of its stream.
  bool request_final_ack() { return !std::exchange(final_ack_requested_, true); }

  void begin(std::uint8_t fins) { left_ = fins; }
  /// Whether the first FIN has been sent, and the last has not.
  bool begun() const { return left_ != 0; }
  /// Counts a FIN that has been sent, and returns whether it was the last.
  bool sent() {
    SENNIT_ASSERT(left_ != 0);
    return --left_ == 0;
  }

 private:
  std::uint8_t left_ = 0;  ///< The FINs that are still to be sent if the peer does not answer. 0 before the first.
  bool final_ack_requested_ = false;
};

}  // namespace sennit::reliable
