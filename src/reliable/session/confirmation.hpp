#pragma once

#include <optional>

#include "wire/hello.hpp"

namespace sennit::reliable {

/// The last step of one session's handshake: the hello that rides on our packets until the peer is heard in it.
class Confirmation {
 public:
  /// Whether the peer may not hold the session yet, so that each of our packets must carry the hello.
  bool pending() const { return pending_; }
  void begin() { pending_ = true; }
  /// Call when a packet of the session has come from the peer, which therefore holds it.
  void peer_heard() { pending_ = false; }

  void opened(Time now) { opened_at_ = now; }
  /// When we opened the session, if it has been active ever since.
  std::optional<Time> opened_at() const { return opened_at_; }

  /// Whether we opened the session without a round trip (0-RTT), and no hello of the peer's has come since.
  bool introduces() const { return introduces_; }
  void introduce() { introduces_ = true; }
  /// Call with each hello of the peer's that our confirmation should answer.
  void answer(const wire::Hello& hello) {
    echo_ = hello.timestamp;
    introduces_ = false;
  }
  /// The timestamp of the peer's latest hello. Our confirmation repeats it, to show that it is recent.
  wire::Timestamp echo() const { return echo_; }

 private:
  wire::Timestamp echo_ = 0;
  std::optional<Time> opened_at_;
  bool pending_ = false;
  bool introduces_ = false;
};

}  // namespace sennit::reliable
