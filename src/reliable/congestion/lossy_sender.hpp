// Finds the sender whose path loses far more than the paths of the others that send to this machine.
//
// A queue that all share drops everybody's packets alike. So losses that one sender has and the others have not, in the
// same period, say nothing about the common path, and must not reduce the common window. Such a sender gets a
// congestion control of its own. Gaps are counted, not packets, since one overflow can take a whole burst from one sender.
#pragma once

#include <atomic>
#include <cstdint>

#include "reliable/congestion/congestion_sample.hpp"

namespace sennit::reliable {

class LossySender {
 public:
  /// Adds the sample to this sender's counts and to `machine_tally`, which all senders share. Returns whether the
  /// sender stands out. While no others send, the last verdict holds.
  bool observe(const CongestionSample& sample, std::atomic<std::uint64_t>& machine_tally);

  bool suspects_overflow = false;  ///< For the sender's own `CongestionControl::on_arrival`.

 private:
  bool stands_out_ = false;
  /// A tally has gaps in its upper half, and first transmissions in its lower. It wraps.
  std::uint64_t tally_ = 0;
  std::uint64_t machine_tally_before_ = 0;  ///< The machine's tally when `tally_` was 0.
};

}  // namespace sennit::reliable
