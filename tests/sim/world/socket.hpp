// The `sim` datagram provider, in the manner of a kernel socket: it copies in `send`, and has a receive buffer.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "sennit/datagram_provider.hpp"
#include "sim/world/clock.hpp"
#include "sim/world/wiretap.hpp"
#include "sim/world/world.hpp"

namespace sennit::sim {

struct SocketOptions {
  ProviderLimits limits{.burst_packets = 44, .burst_pieces = 256, .receive_bytes = 2 << 20, .flows = 16};
  std::size_t send_bytes = 1 << 20;  ///< `send` accepts nothing while the adapter has this much queued.
  bool merges = true;                ///< Hands up a run of packets from one source as one arrival.
  bool stamps = true;                ///< Says when packets arrived,
  Clock clock;                       ///< by this clock, which is also the library's.
  bool has_lanes = false;
  double lane_refusal = 0;  ///< The chance that a lane must offer a burst again, so that others overtake it.
  bool is_tapped = false;   ///< Whether a `Wiretap` reads what it sends to other hosts.
};

class Socket : public DatagramProvider, private Listener {
 public:
  /// Told of each packet that is waiting to be received.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void packet_waiting() = 0;
  };

  Socket(World& world, Node node, const SocketOptions& options);
  ~Socket() override;

  void set_owner(Owner& owner) { owner_ = &owner; }
  /// The kernel counts a packet with a wrong checksum among those that it had no room for.
  void drop_damaged_packet() { ++drops_.by_kernel; }

  Address address() const override { return world_.topology().address_of(node_); }
  std::vector<Address> adapters() const override;
  ProviderLimits limits() const override { return options_.limits; }
  ProviderDrops drops() const override { return drops_; }
  std::size_t send(std::span<const Burst> bursts) override;
  std::size_t receive(std::span<Arrival> arrivals) override;
  int wait_descriptor() const override { return -1; }
  bool prepare_to_sleep() override;
  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override;
  /// The kernel's work since the last call, in sends of a burst.
  double take_work() { return std::exchange(work_, 0); }

 protected:
  void check_limits(const Burst& burst) const;
  /// Reads the burst's bytes and puts its packets on the wire.
  void emit(const Burst& burst);

  World& world_;

 private:
  class Lane;

  void put_on_wire(Packet& packet);
  bool offer(Packet& packet) override;
  /// Like a kernel, the buffer charges a small packet for more than its bytes.
  std::size_t charge(const Packet& packet) const {
    return std::max(packet.bytes.size(), options_.limits.packet_bytes / 3);
  }
  bool has_waiting() const { return taken_ < packets_.size(); }
  Packet& take();
  Arrival next_arrival();
  std::vector<std::byte>& merge(std::span<Packet* const> run);
  void recycle_taken();

  Node node_;
  SocketOptions options_;
  Owner* owner_ = nullptr;
  std::vector<Packet*> packets_;  ///< The first `taken_` are lent to the caller of `receive`; the rest wait.
  std::vector<std::vector<std::byte>> merged_;  ///< Lent too.
  std::size_t taken_ = 0;
  std::size_t waiting_bytes_ = 0;
  ProviderDrops drops_;
  double work_ = 0;
  std::unique_ptr<Wiretap> wiretap_ = options_.is_tapped ? std::make_unique<Wiretap>() : nullptr;
};

}  // namespace sennit::sim
