// Keeps an endpoint from retransmitting more than twice what it delivers, to all peers together. That is the pace of
// slow start, which also bounds PRR (RFC 6937).
//
// Grants do not bound retransmissions, since those bytes were granted long ago, and one ACK that gets through an
// overloaded path can report a whole window as lost. While less than two thirds of all packets are lost the budget
// stays nearly full, and holds nothing back. journal/collapse.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>

namespace sennit::reliable {

class RetransmissionBudget {
 public:
  void on_delivered(std::uint64_t bytes) { bytes_ = std::min(bytes_ + 2 * bytes, kMostBytes); }
  void on_retransmitted(std::uint64_t bytes) { bytes_ -= std::min(bytes_, bytes); }
  std::uint64_t bytes() const { return bytes_; }

 private:
  static constexpr std::uint64_t kMostBytes = 256 << 10;

  std::uint64_t bytes_ = kMostBytes;
};

}  // namespace sennit::reliable
