#pragma once

#include <sys/socket.h>

#include <set>
#include <vector>

#include "base/socket_address.hpp"
#include "providers/udp/device_queue.hpp"
#include "providers/udp/tx_socket.hpp"

namespace sennit::udp {

/// Hands bursts to the kernel in as few calls as it can: many bursts to a call, each segmented by the kernel (UDP
/// GSO), or here if the kernel refuses. The measurements are in journal/kernel-udp.md.
class BurstSender {
 public:
  /// A socket may have any number of senders on lanes, beside its main one. They open no sockets.
  enum class Role : bool { main, lane };

  explicit BurstSender(const Socket& socket, Role role = Role::main);

  /// Sends bursts, and returns how many. It stops early only when the socket's buffer or the device's queue is full:
  /// call again soon, since room may be made only by calling.
  std::size_t send(std::span<const Burst> bursts);

 private:
  /// What a message points to, besides its pieces.
  struct MessageStorage {
    SocketAddress to;
    alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(int))];
  };

  /// Sends a burst that is one packet in one piece and has the socket's own ECN mark, by the cheapest call. Returns
  /// false if it is not, or that fails; `send_any` then tries.
  bool send_lone_packet(const Burst& burst);
  [[gnu::noinline]] std::size_t send_any(std::span<const Burst> bursts);

  // Each returns how many bursts, from the first, are done with. None means that there is no room, and `errno` says
  // where.
  std::size_t send_whole(std::span<const Burst> bursts);
  std::size_t recover(const Burst& failed);
  std::size_t drop(const Burst& failed) const;
  std::size_t send_cut(const Burst& burst);

  bool needs_cutting(const Burst& burst) const;
  msghdr& begin_message(const Burst& burst);
  void add_piece(msghdr& message, ConstBytes bytes);
  int descriptor_of(std::uint8_t flow) {
    if (role_ == Role::lane) return socket_.open_flow_descriptor(flow);
    return flow == 0 ? tx_socket_.descriptor() : socket_.flow_descriptor(flow);
  }
  int flush(std::uint8_t flow);

  TxSocket tx_socket_;
  DeviceQueue device_queue_;
  const Socket& socket_;
  Bounces& bounces_;
  bool segments_;
  Role role_;
  /// The machines whose routes have refused offload, as one through IPsec may, and when they are next given a try.
  std::set<decltype(Address::ip)> without_offload_;
  Time retry_offload_at_{};
  bool cut_burst_went_whole_ = false;
  // Reserved once and never outgrown, since messages point into them.
  std::vector<mmsghdr> messages_;
  std::vector<MessageStorage> storage_;
  std::vector<iovec> pieces_;
};

}  // namespace sennit::udp
