// Datagrams in memory and on virtual time, for tests and fuzzers that must see and tamper with single packets. The
// simulator has a network of its own, which models links, queues and hosts.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "sennit/datagram_provider.hpp"

namespace sennit::test {

/// A provider that hands each packet to a function, and receives whatever it is given.
class Mailbox : public DatagramProvider {
 public:
  using Packet = std::vector<std::byte>;
  using Carrier = std::function<void(const Burst& burst, Packet packet)>;

  Mailbox(std::vector<Address> adapters, const ProviderLimits& limits, Carrier carrier)
      : adapters_(std::move(adapters)), limits_(limits), carrier_(std::move(carrier)) {}

  /// A packet that has `bounced` is one of our own, which the machine of `from` returns when nobody has the port.
  void deliver(const Address& from, Packet packet, bool bounced = false) {
    waiting_.push_back({from, std::move(packet), bounced});
  }
  /// The size of the packet that `receive` would give first, or 0.
  std::size_t next_size() const { return waiting_.empty() ? 0 : waiting_.front().packet.size(); }

  Address address() const override { return adapters_[0]; }
  std::vector<Address> adapters() const override { return adapters_; }
  ProviderLimits limits() const override { return limits_; }
  int wait_descriptor() const override { return -1; }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) {
      for (ConstBytes rest = burst.pieces[0].bytes; !rest.empty();) {
        const ConstBytes packet = rest.first(std::min(rest.size(), burst.packet_bytes));
        rest = rest.subspan(packet.size());
        carrier_(burst, {packet.begin(), packet.end()});
      }
    }
    return bursts.size();
  }
  std::size_t receive(std::span<Arrival> arrivals) override {
    const auto end = waiting_.begin() + std::min(std::ssize(arrivals), std::ssize(waiting_));
    lent_.assign(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
    waiting_.erase(waiting_.begin(), end);
    for (std::size_t i = 0; i < lent_.size(); ++i) {
      auto& [from, packet, bounced] = lent_[i];
      arrivals[i] = {.from = from, .bytes = packet, .packet_bytes = packet.size(), .bounced = bounced};
    }
    return lent_.size();
  }

 private:
  struct Letter {
    Address from;
    Packet packet;
    bool bounced = false;
  };

  std::vector<Address> adapters_;
  ProviderLimits limits_;
  Carrier carrier_;
  std::vector<Letter> waiting_, lent_;
};

/// The clock, and the packets that are on their way.
template <class Flight>
class VirtualNetwork {
 public:
  Time now{std::chrono::hours(1)};

 protected:
  void launch(Duration delay, const Flight& flight) { flying_.emplace(now + delay, flight); }

  /// Lets everybody `work`, which returns the earliest deadline, and moves on to that or to the next packet that must
  /// `land`, until the condition holds or the time is up. Returns the condition.
  bool run_until(const std::function<bool()>& done, Duration most, auto work, auto land) {
    for (const Time end = now + most; now < end && !done();) {
      const Time deadline = work();
      if (done()) break;
      now = std::max(std::min({deadline, flying_.empty() ? end : flying_.begin()->first, end}),
                     now + std::chrono::microseconds(1));
      for (; !flying_.empty() && flying_.begin()->first <= now; flying_.erase(flying_.begin()))
        land(flying_.begin()->second);
    }
    return done();
  }

 private:
  std::multimap<Time, Flight> flying_;
};

}  // namespace sennit::test
