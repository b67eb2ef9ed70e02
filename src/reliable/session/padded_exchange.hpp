#pragma once

#include <utility>

#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The padded probe and the padded answer that one session has yet to send. proof_of_life.hpp says what they are for.
class PaddedExchange {
 public:
  void owe_probe() { owes_probe_ = true; }
  void owe_answer() { owes_answer_ = true; }

  bool owes_probe() const { return owes_probe_; }
  /// Whether the session's next ACK frame must be padded.
  bool pads() const { return owes_probe_ || owes_answer_; }

  /// Marks an ACK frame as the probe or answer that is owed, and counts it as sent.
  void describe(wire::AckFrame& ack) {
    ack.padded_probe = std::exchange(owes_probe_, false);
    ack.padded_answer = std::exchange(owes_answer_, false);
  }

 private:
  bool owes_probe_ = false;
  bool owes_answer_ = false;
};

}  // namespace sennit::reliable
