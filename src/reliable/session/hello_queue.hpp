// Hellos that wait their turn, at most one for each peer.
//
// Sending a packet can cost many times what reading one does. An endpoint that thousands greet at once, and that
// answered every first hello, would spend its time on the repeats of the first few while the others gave it up. Here a
// repeat only freshens the answer that is waiting. See journal/gathers.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "transport/peer_table.hpp"
#include "wire/hello.hpp"

namespace sennit::reliable {

class HelloQueue {
 public:
  /// An answer takes the place of what waits for the peer. Anything else yields to that.
  enum class Precedence { yields, replaces };

  void add(PeerIndex peer, const wire::Hello& hello, Precedence precedence) {
    if (const auto found = waiting_.find(peer); found != waiting_.end()) {
      if (precedence == Precedence::replaces) found->second = hello;
    } else if (order_.size() < kMostWaiting) {
      waiting_.emplace(peer, hello);
      order_.push_back(peer);
    }
  }
  void withdraw(PeerIndex peer) { waiting_.erase(peer); }

  /// The one whose peer has waited longest.
  std::optional<wire::Hello> next() {
    while (!order_.empty()) {
      const auto entry = waiting_.extract(order_.front());
      order_.pop_front();
      if (entry) return entry.mapped();
    }
    return std::nullopt;
  }
  bool empty() const { return order_.empty(); }

 private:
  static constexpr std::size_t kMostWaiting = 16384;  // 2.5 MB. Beyond that, a hello is lost like any other.

  std::map<PeerIndex, wire::Hello> waiting_;
  std::deque<PeerIndex> order_;
};

}  // namespace sennit::reliable
