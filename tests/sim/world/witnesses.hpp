// The witnesses of all simulated hosts. The kernel's part and the machine's table are modelled here. What a witness
// says is the shipped `wire::answer_for`.
#pragma once

#include <deque>
#include <map>

#include "fabric/witness/witness.hpp"
#include "sim/world/network.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::sim {

class Witnesses final : private Listener, private Event {
 public:
  static Secret key() { return Secret::from_text("the simulated job"); }

  Witnesses(Scheduler& scheduler, Network& network) : scheduler_(scheduler), network_(network) {}
  ~Witnesses() override { scheduler_.cancel(*this); }

  /// Until then no host has one, and the calls below do nothing. Only with one shard.
  void enable();
  void opened(Node node, std::uint64_t incarnation);
  void met(Node node, const Address& peer);
  void leave_last_words(Node node, std::uint64_t words);
  /// The last words that the node's host has for it, or 0.
  std::uint64_t last_words_at(Node node) const {
    return entries_.contains(node) ? entries_.at(node).notice.last_words : 0;
  }
  /// The endpoint is gone. The host's next sweep finds that.
  void closed(Node node, bool in_order);
  /// As `Neighbourhood::suspect`.
  void suspect(Node node, std::uint64_t incarnation);
  /// The host has gone down, and with it all that it knew.
  void forget(std::uint32_t host);

 private:
  struct Entry {
    wire::ExitNotice notice;
    std::deque<Address> peers{};
    bool closed = false;
    int announcements = 0;  ///< Not 0 once a sweep has taken the port.
  };

  bool offer(Packet& packet) override;
  /// A sweep.
  void fire() override;
  void sweep_within(Duration delay);
  void send(Node from, const Address& to, ConstBytes bytes, std::uint8_t flow = 0);

  Scheduler& scheduler_;
  Network& network_;
  const Secret key_ = key();
  Random random_{1};
  bool enabled_ = false;
  std::map<Node, Entry> entries_;
};

}  // namespace sennit::sim
