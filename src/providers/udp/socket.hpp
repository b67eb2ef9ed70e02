#pragma once

#include <sys/socket.h>

#include <optional>

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "providers/udp/bounces.hpp"
#include "providers/udp/spare_sockets.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::udp {

/// The most bytes that one read returns, once the kernel has merged packets.
inline constexpr std::size_t kLargestArrival = 64 << 10;

/// What IP and UDP take of the MTU.
inline std::size_t header_bytes(const Address& address) { return address.is_ipv4() ? 28 : 48; }

inline bool set_option(int socket, int level, int name, int value = 1) {
  return ::setsockopt(socket, level, name, &value, sizeof value) == 0;
}

/// A bound kernel UDP socket that never blocks and never fragments, and what the kernel granted it. Packets go in and
/// out by `syscall`: the C library's wrappers are cancellation points, which costs 2% of a small message's latency.
class Socket {
 public:
  /// Binds where the settings say, or throws `Error` with the remedy.
  explicit Socket(const Settings& settings);

  /// Opens `SpareSockets` if the kernel has given far less room than `wanted_bytes`.
  void add_room(std::size_t wanted_bytes);

  int descriptor() const { return descriptor_.get(); }
  const SpareSockets& spares() const { return spares_; }
  int wait_descriptor() const { return spares_.empty() ? descriptor() : spares_.wait_descriptor(); }
  const Interface& interface() const { return interface_; }
  const Address& address() const { return address_; }
  const ProviderLimits& limits() const { return limits_; }
  /// Whether the kernel cuts a burst into packets for us (UDP GSO).
  bool segments() const { return segments_; }
  /// Whether the kernel joins arriving packets for us (UDP GRO).
  bool merges() const { return merges_; }
  /// The largest packet that the kernel believes can reach `to`, or nothing if it does not know.
  std::optional<std::size_t> path_packet_bytes(const Address& to) const;
  Bounces& bounces() const { return bounces_; }
  /// How often the kernel has dropped what arrived, nearly always for lack of room.
  std::uint64_t drops() const;
  /// Opens another socket that sends from the same address, with a buffer of its own, and receives nothing. Empty if
  /// the kernel refuses.
  FileDescriptor open_on_same_port() const;
  /// The socket of a flow after the first, for the one thread that sends. It is opened when it is first used, so an
  /// endpoint on a healthy network has none. If no port is free, it is the endpoint's own socket.
  int flow_descriptor(std::uint8_t flow) const;
  /// Likewise for any thread, but it opens nothing.
  int open_flow_descriptor(std::uint8_t flow) const {
    return (open_flows_.load(std::memory_order_acquire) >> flow % kFlows & 1) != 0 ? flows_[flow % kFlows].get()
                                                                                   : descriptor();
  }
  /// Opens a socket that sends from another port of the same interface, and receives nothing. An endpoint may still
  /// bind that port. Empty if the kernel refuses.
  FileDescriptor open_flow() const;

 private:
  void bind(std::uint16_t port);
  std::size_t size_buffers(std::size_t wanted_bytes);
  FileDescriptor open_spare(int buffer_bytes) const;

  PortRange port_range_;
  Interface interface_;
  FileDescriptor descriptor_;
  SpareSockets spares_;
  /// The lock that keeps other endpoints off our address. It is held only if we bound over a witness's stand-in, or
  /// have spares.
  FileDescriptor address_lock_;
  Address address_;
  ProviderLimits limits_;
  bool segments_ = false;
  bool merges_ = false;
  mutable std::array<FileDescriptor, kFlows> flows_;
  mutable std::atomic<std::uint32_t> open_flows_ = 0;  ///< One bit for each of `flows_` that has been opened.
  mutable Time next_flow_at_{};                        ///< When to try again to open a flow, after a failure.
  mutable Bounces bounces_;
};

}  // namespace sennit::udp
