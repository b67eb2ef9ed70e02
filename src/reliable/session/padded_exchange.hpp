#pragma once

#include <cstdint>

#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The padded probe and the padded answers that one session has yet to send. proof_of_life.hpp says what they are for.
class PaddedExchange {
 public:
  void owe_probe() { owes_probe_ = true; }
  /// Call when a padded probe has come, whose answer is to be sent in so many copies.
  void owe_answers(int copies) { answers_owed_ = static_cast<std::uint8_t>(copies); }

  bool owes_probe() const { return owes_probe_; }
  bool owes_answer() const { return answers_owed_ != 0; }
  /// Whether the session's next ACK frame must be padded.
  bool pads() const { return owes_probe() || owes_answer(); }

  /// Marks an ACK frame as the probe or answer that is owed, and counts it as sent. A probe rides on every copy.
  void describe(wire::AckFrame& ack) {
    ack.padded_probe = owes_probe();
    ack.padded_answer = owes_answer();
    answers_owed_ -= ack.padded_answer ? 1 : 0;
    owes_probe_ &= owes_answer();
  }

 private:
  bool owes_probe_ = false;
  std::uint8_t answers_owed_ = 0;
};

}  // namespace sennit::reliable
