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
  bool bounced = false;  ///< Whether it is the receiver's own packet, which ICMP returns.

  bool between(std::size_t a, std::size_t b) const { return (from == a && to == b) || (from == b && to == a); }
  bool in_envelope() const { return wire::kind_of(bytes) == wire::Kind::envelope; }
  /// Whether it is an envelope that holds no packet.
  bool is_trial() const {
    return in_envelope() &&
           std::ranges::all_of(wire::without_envelope(bytes), [](std::byte each) { return each == std::byte{}; });
  }
};

inline Address address_of(std::size_t machine) { return Address::ipv4(0x0a000001 + machine, 7000); }
inline std::size_t number_of(const Address& address) { return 256U * address.ip[14] + address.ip[15] - 1U; }

class Mesh final : public test::VirtualNetwork<Datagram>, Directory {
 public:
  /// A transport whose client is that of the tests of reliability, and whose provider is the mesh.
  class Machine final : public test::Mailbox {
   public:
    Machine(Mesh& mesh, std::size_t number, const Settings& settings)
        : Mailbox({address_of(number)}, {.burst_packets = 44, .receive_bytes = 1 << 20, .flows = 8},
                  [&mesh, number](const Burst& burst, Packet packet) {
                    mesh.carry({number, number_of(burst.to), burst.flow, std::move(packet)});
                  }),
          mesh_(mesh) {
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

    std::size_t receive(std::span<Arrival> arrivals) override {
      if (incoming.empty()) return 0;
      Address from = address_of(incoming.front().from);
      from.port += incoming.front().flow;
      deliver(from, std::move(incoming.front().bytes), incoming.front().bounced);
      incoming.pop_front();
      const std::size_t count = Mailbox::receive(arrivals);
      for (Arrival& arrival : arrivals.first(count)) arrival.at = arrival_time;
      return count;
    }

    reliable::testing::Side client{1, "unused"};
    std::deque<Datagram> incoming;
    std::vector<PeerPath> changes;
    bool paused = false;
    std::optional<Time> arrival_time;  ///< When its packets are said to have arrived, if not as they are read.

   private:
    Mesh& mesh_;
  };

  explicit Mesh(std::size_t machines, const Settings& settings = {.encrypt = false}) {
    for (std::size_t number = 0; number < machines; ++number) machines_.emplace_back(*this, number, settings);
  }

  Machine& operator[](std::size_t number) { return machines_[number]; }
  void inject(const Datagram& datagram, Duration delay = kDelay) { launch(delay, datagram); }

  /// Runs until the condition holds or the time is up. Returns the condition.
  bool run(Duration most, const std::function<bool()>& done = [] { return false; }) {
    const auto work = [this] {
      Time next = kNever;
      for (Machine& machine : machines_) {
        if (machine.paused) continue;
        Transport& transport = *machine.client.transport;
        while (transport.receive(now)) continue;
        while (transport.transmit(now, Moment::waiting)) continue;
        next = std::min(next, transport.next_deadline());
      }
      return next;
    };
    return run_until(done, most, work, [this](const Datagram& datagram) {
      if (datagram.to < machines_.size()) machines_[datagram.to].incoming.push_back(datagram);
    });
  }

  /// Sends from machine 0 to machine 1, and returns whether all of it has arrived and been acknowledged in time.
  bool transfer(std::uint64_t bytes, Duration most) {
    const std::uint64_t total = machines_[1].client.received + bytes;
    machines_[0].send_to(1, bytes);
    return run(most, [&] { return machines_[1].client.received == total && machines_[0].client.loans_out == 0; });
  }

  /// Says whether a packet gets through, and may alter it.
  std::function<bool(Datagram&)> passes = [](Datagram&) { return true; };
  /// How many further machines every address vector names. Nothing runs there.
  std::size_t absent = 0;

 private:
  static constexpr Duration kDelay = 20us;

  void carry(Datagram datagram) {
    if (passes(datagram)) inject(datagram);
  }
  std::size_t count() const override { return machines_.size() + absent; }
  bool contains(const Address& address) const override {
    return number_of(address) < count() && address == address_of(number_of(address));
  }
  void for_each(const std::function<void(const Address&)>& visit) const override {
    for (std::size_t number = 0; number < count(); ++number) visit(address_of(number));
  }

  std::deque<Machine> machines_;
};

}  // namespace sennit::paths::testing
