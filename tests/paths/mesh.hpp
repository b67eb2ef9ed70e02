// Whole reliable transports, each on a machine of its own, joined by a network that a test can cut and tamper with.
// Time is virtual.
#pragma once

#include "reliable/pair.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths::testing {

using namespace std::chrono_literals;
using reliable::testing::Packet;

/// A packet on its way.
struct Datagram {
  std::size_t from = 0, to = 0;
  std::uint8_t flow = 0;
  Packet bytes;

  bool between(std::size_t a, std::size_t b) const { return (from == a && to == b) || (from == b && to == a); }
  bool in_envelope() const { return wire::kind_of(bytes) == wire::Kind::envelope; }
};

inline Address address_of(std::size_t machine) { return Address::ipv4(0x0a000001 + machine, 7000); }

class Mesh final : Directory {
 public:
  /// A transport whose client is that of the tests of reliability, and whose provider is the mesh.
  class Machine final : public DatagramProvider {
   public:
    Machine(Mesh& mesh, std::size_t number, const Settings& settings) : mesh_(mesh), number_(number) {
      client.transport = reliable::make_transport(
          *this, client, client.peers, client.statistics,
          {.settings = settings,
           .job_key = Secret::from_text("key"),
           .incarnation = mix(number + 1),
           .directory = &mesh,
           .on_reroute = [this](PeerIndex, const PeerPath& path) { changes.push_back(path); }});
    }
    ~Machine() override { client.transport.reset(); }

    void send_to(std::size_t other, std::uint64_t bytes) {
      client.unsent += bytes;
      client.transport->request_send(client.peers.intern(address_of(other)));
    }
    PeerPath path_to(std::size_t other) {
      return client.transport->path_to(client.peers.intern(address_of(other)), mesh_.now).path;
    }

    Address address() const override { return address_of(number_); }
    ProviderLimits limits() const override { return {.burst_packets = 44, .receive_bytes = 1 << 20, .flows = 8}; }
    int wait_descriptor() const override { return -1; }
    std::size_t send(std::span<const Burst> bursts) override {
      for (const Burst& burst : bursts) {
        for (ConstBytes rest = burst.pieces[0].bytes; !rest.empty();) {
          const ConstBytes packet = rest.first(std::min(rest.size(), burst.packet_bytes));
          rest = rest.subspan(packet.size());
          mesh_.carry({number_, burst.to.ip[15] - 1U, burst.flow, {packet.begin(), packet.end()}});
        }
      }
      return bursts.size();
    }
    std::size_t receive(std::span<Arrival> arrivals) override {
      if (incoming.empty()) return 0;
      current_ = std::move(incoming.front());
      incoming.pop_front();
      Address from = address_of(current_.from);
      from.port += current_.flow;
      arrivals[0] = {from, current_.bytes, current_.bytes.size()};
      return 1;
    }

    reliable::testing::Side client{1, "unused"};
    std::deque<Datagram> incoming;
    std::vector<PeerPath> changes;
    bool paused = false;

   private:
    Mesh& mesh_;
    std::size_t number_;
    Datagram current_;
  };

  explicit Mesh(std::size_t machines, const Settings& settings = {}) {
    for (std::size_t number = 0; number < machines; ++number) machines_.emplace_back(*this, number, settings);
  }

  Machine& operator[](std::size_t number) { return machines_[number]; }
  void inject(const Datagram& datagram) { flying_.emplace(now + kDelay, datagram); }

  /// Runs until the condition holds or the time is up. Returns the condition.
  bool run(Duration most, const std::function<bool()>& done = [] { return false; }) {
    for (const Time end = now + most; now < end && !done();) {
      Time next = end;
      for (Machine& machine : machines_) {
        if (machine.paused) continue;
        Transport& transport = *machine.client.transport;
        while (transport.receive(now)) continue;
        while (transport.transmit(now, Moment::waiting)) continue;
        next = std::min(next, transport.next_deadline());
      }
      if (done()) break;
      now = std::max(std::min(next, flying_.empty() ? kNever : flying_.begin()->first), now + 1us);
      for (; !flying_.empty() && flying_.begin()->first <= now; flying_.erase(flying_.begin())) {
        const Datagram& datagram = flying_.begin()->second;
        if (datagram.to < machines_.size()) machines_[datagram.to].incoming.push_back(datagram);
      }
    }
    return done();
  }

  /// Sends from machine 0 to machine 1, and returns whether all of it has arrived and been acknowledged in time.
  bool transfer(std::uint64_t bytes, Duration most) {
    const std::uint64_t total = machines_[1].client.received + bytes;
    machines_[0].send_to(1, bytes);
    return run(most, [&] { return machines_[1].client.received == total && machines_[0].client.loans_out == 0; });
  }

  /// Says whether a packet gets through, and may alter it.
  std::function<bool(Datagram&)> passes = [](Datagram&) { return true; };
  Time now{1h};

 private:
  static constexpr Duration kDelay = 20us;

  void carry(Datagram datagram) {
    if (passes(datagram)) inject(datagram);
  }
  std::size_t count() const override { return machines_.size(); }
  bool contains(const Address& address) const override {
    return address.ip[15] <= machines_.size() && address == address_of(address.ip[15] - 1U);
  }
  void for_each(const std::function<void(const Address&)>& visit) const override {
    for (std::size_t number = 0; number < machines_.size(); ++number) visit(address_of(number));
  }

  std::deque<Machine> machines_;
  std::multimap<Time, Datagram> flying_;
};

}  // namespace sennit::paths::testing
