// The `sim` provider in the manner of a user-space adapter: a small ring, bytes read some time after `send`, and
// perhaps only from registered memory. It checks that the library leaves alone what the device holds.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "sim/world/socket.hpp"

namespace sennit::sim {

struct DeviceOptions {
  Duration latency{};           ///< The longest that a burst stays at the head of the ring.
  std::size_t registrations{};  ///< The most at once.
};

class Device final : public Socket, private Event {
 public:
  Device(World& world, Node node, const SocketOptions& socket, const DeviceOptions& options)
      : Socket(world, node, socket), options_(options) {}
  ~Device() override { world_.scheduler.cancel(*this); }

  std::size_t send(std::span<const Burst> bursts) override;
  std::size_t unfinished_sends() override;
  std::optional<MemoryKey> register_memory(ConstBytes range) override;
  void deregister_memory(MemoryKey key) override;

 private:
  struct Descriptor {
    Address to;
    std::vector<BurstPiece> pieces;
    std::size_t packet_bytes;
    std::uint8_t flow, adapter;
    std::vector<std::byte> bytes_when_accepted;
  };

  /// Finishes the oldest burst.
  void fire() override;
  void schedule_next();
  void check_registered(const BurstPiece& piece) const;

  DeviceOptions options_;
  std::deque<Descriptor> ring_;
  bool sent_early_ = false;  ///< The oldest in the ring is on the wire already.
  std::map<MemoryKey, ConstBytes> registered_;
  std::uint32_t keys_issued_ = 0;
  Time polled_at_;
  int polls_ = 0;  ///< In a row at `polled_at_`.
};

}  // namespace sennit::sim
