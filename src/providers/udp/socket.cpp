#include "providers/udp/socket.hpp"

#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <climits>

#include "base/clock.hpp"
#include "base/socket_address.hpp"
#include "base/uncancelable.hpp"
#include "providers/udp/vacant_port.hpp"
#include "sennit/status.hpp"

namespace sennit::udp {
namespace {

constexpr std::size_t kLargestMtu = 9000;         // Loopback allows more, but then one lost packet is a whole burst.
constexpr std::size_t kLargestBurstPackets = 64;  // UDP_MAX_SEGMENTS before Linux 6.9.
constexpr std::size_t kLargestBurstPieces = 256;
// Chance fills one spare socket long before all, so two count as one. See journal/stock-kernels.md.
constexpr std::size_t kSparesForOne = 2;
constexpr std::uint16_t kDiscardPort = 9;
constexpr Duration kPauseWithoutFreePort = std::chrono::seconds(1);  // Each try goes through the whole range.

int family_of(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

std::size_t choose_packet_bytes(const Interface& interface, std::size_t wanted_mtu) {
  const std::size_t mtu = std::min({interface.mtu, wanted_mtu == 0 ? interface.mtu : wanted_mtu, kLargestMtu});
  const std::size_t least = ProviderLimits::least_packet_bytes + header_bytes(interface.address);
  if (mtu < least) {
    throw Error(Errc::bad_setting,
                fmt::format("an MTU of {} on {} is too small: raise it, or SENNIT_MTU, to {} or more", mtu,
                            interface.name, least));
  }
  return mtu - header_bytes(interface.address);
}

/// The payload bytes that a receive buffer of this size really holds. The kernel charges a packet for its whole block,
/// and frees up to a quarter of the buffer late.
std::size_t payload_that_fits(std::size_t buffer_bytes, std::size_t packet_bytes) {
  constexpr std::size_t kInBlockOverhead = 448, kPacketRecord = 256;
  const std::size_t charge = std::bit_ceil(packet_bytes + kInBlockOverhead) + kPacketRecord;
  return std::max<std::size_t>(buffer_bytes * 3 / 4 / charge, 1) * packet_bytes;
}

int read_option(int descriptor, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return ::getsockopt(descriptor, level, name, &value, &size) == 0 ? value : 0;
}

/// With CAP_NET_ADMIN the size is not bounded by net.core.rmem_max.
bool size_receive_buffer(int descriptor, int bytes) {
  return set_option(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, bytes) ||
         set_option(descriptor, SOL_SOCKET, SO_RCVBUF, bytes);
}

std::uint32_t drops_of(int descriptor) {
  std::uint32_t figures[SK_MEMINFO_VARS]{};
  socklen_t size = sizeof figures;
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, figures, &size);
  return figures[SK_MEMINFO_DROPS];
}

/// Opens a UDP socket whose packets are ECN-capable, so that a switch may mark them where it would have dropped them.
FileDescriptor open_socket(const Address& local) {
  FileDescriptor socket = FileDescriptor::not_inherited(
      [&] { return ::socket(family_of(local), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!socket) return socket;
  const int descriptor = socket.get();
  Bounces::enable(descriptor, local);  // Without it, the kernel also hides that the device has dropped a packet.
  if (local.is_ipv4()) {
    set_option(descriptor, IPPROTO_IP, IP_TOS, IPTOS_ECN_ECT0);
    set_option(descriptor, IPPROTO_IP, IP_RECVTOS, 1);
  } else {
    set_option(descriptor, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_ECN_ECT0);
    set_option(descriptor, IPPROTO_IPV6, IPV6_RECVTCLASS, 1);
  }
  return socket;
}

bool forbid_fragments(int descriptor, const Address& local) {
  return local.is_ipv4() ? set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
                         : set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
}

/// Lets `bind_over_vacant_port` take the port that this socket will bind, which may be that of a process that is about
/// to restart. The kernel would share arrivals between the two, so a program gives them all to the second.
void yield_port(int descriptor) {
  sock_filter second = BPF_STMT(BPF_RET | BPF_K, 1);
  const sock_fprog chooser{1, &second};
  set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  if (::setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &chooser, sizeof chooser) != 0)
    set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 0);
}

}  // namespace

Socket::Socket(const Settings& settings)
    : port_range_(settings.port_range),
      interface_(choose_interface(list_interfaces(), settings.interface)),
      descriptor_(own_or_throw(open_socket(interface_.address), "open a UDP socket")) {
  limits_.packet_bytes = choose_packet_bytes(interface_, settings.mtu);
  limits_.burst_packets = kLargestBurstPackets;
  limits_.burst_pieces = kLargestBurstPieces;
  limits_.flows = kFlows;
  limits_.receive_bytes = payload_that_fits(size_buffers(settings.socket_bytes), limits_.packet_bytes);
  segments_ = settings.offload && set_option(descriptor(), SOL_UDP, UDP_SEGMENT, 0);
  limits_.ecn = true;
  limits_.offload = segments_;
  merges_ = settings.offload && set_option(descriptor(), SOL_UDP, UDP_GRO, 1);
  set_option(descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (!forbid_fragments(descriptor(), interface_.address)) throw_system_error("forbid IP fragments");
  bind(settings.port);
}

void Socket::bind(std::uint16_t port) {
  const Address wanted{interface_.address.ip, port};
  SocketAddress local = SocketAddress::from(wanted);
  socklen_t size = local.size();
  if (!bind_over_vacant_port(descriptor(), wanted, port_range_, address_lock_)) throw_bind_error(wanted, port_range_);
  if (::getsockname(descriptor(), &local.generic, &size) != 0) throw_system_error("learn the socket's port");
  address_ = to_address(local.generic);
  bounces_.set_own_address(address_);
}

std::size_t Socket::size_buffers(std::size_t wanted_bytes) {
  const int bytes = static_cast<int>(std::min<std::size_t>(wanted_bytes, INT_MAX / 2));
  set_option(descriptor(), SOL_SOCKET, SO_SNDBUF, bytes);
  size_receive_buffer(descriptor(), bytes);
  return read_option(descriptor(), SOL_SOCKET, SO_RCVBUF);
}

void Socket::add_room(std::size_t wanted_bytes) {
  const int buffer_bytes = read_option(descriptor(), SOL_SOCKET, SO_RCVBUF) / 2;
  const std::size_t shortfall = wanted_bytes / std::max(buffer_bytes, 1);
  // We would replace the program by which a flow yields its port, and that flow may outlive us.
  if (shortfall < 2 || (address_lock_ && use_of(address_.port) == PortUse::flow)) return;
  if (!address_lock_) address_lock_ = lock_address(address_);
  if (!address_lock_ || !set_option(descriptor(), SOL_SOCKET, SO_REUSEPORT)) return;
  spares_ = SpareSockets(descriptor(), address_, shortfall * kSparesForOne, [&] { return open_spare(buffer_bytes); });
  set_option(descriptor(), SOL_SOCKET, SO_REUSEPORT, spares_.empty() ? 0 : 1);
  for (const FileDescriptor& spare : spares_.all()) bounces_.add_flow(spare.get());
  limits_.receive_bytes = std::max(limits_.receive_bytes, limits_.receive_bytes * spares_.all().size() / kSparesForOne);
}

FileDescriptor Socket::open_spare(int buffer_bytes) const {
  FileDescriptor spare = open_socket(address_);
  const SocketAddress local = SocketAddress::from(address_);
  const bool opened = size_receive_buffer(spare.get(), buffer_bytes) &&
                      set_option(spare.get(), SOL_SOCKET, SO_TIMESTAMPNS) &&
                      (!merges_ || set_option(spare.get(), SOL_UDP, UDP_GRO)) &&
                      // The kernel learns a path's MTU through whichever socket it gives the ICMP message.
                      forbid_fragments(spare.get(), address_) && set_option(spare.get(), SOL_SOCKET, SO_REUSEPORT) &&
                      ::bind(spare.get(), &local.generic, local.size()) == 0;
  return opened ? std::move(spare) : FileDescriptor();
}

std::uint64_t Socket::drops() const {
  std::uint64_t drops = drops_of(descriptor());
  for (const FileDescriptor& spare : spares_.all()) drops += drops_of(spare.get());
  return drops;
}

FileDescriptor Socket::open_on_same_port() const {
  const FileDescriptor lock = address_lock_ ? FileDescriptor() : lock_address(address_);
  if (!lock && !address_lock_) return {};
  FileDescriptor second(open_socket(address_));
  const SocketAddress local = SocketAddress::from(address_);
  const SocketAddress nobody = SocketAddress::from({address_.ip, kDiscardPort});
  // SO_REUSEPORT shares a port only among the sockets of one user. With SO_REUSEADDR anybody could bind it meanwhile,
  // and would then be given our packets.
  const auto share_port = [&](bool share) {
    return set_option(descriptor(), SOL_SOCKET, SO_REUSEPORT, share || !spares_.empty()) &&
           set_option(second.get(), SOL_SOCKET, SO_REUSEPORT, share);
  };
  // A connected socket still sends wherever it is told to, but gets no packet from anywhere else.
  const bool opened = share_port(true) && ::bind(second.get(), &local.generic, local.size()) == 0 &&
                      ::connect(second.get(), &nobody.generic, nobody.size()) == 0;
  share_port(false);
  // The kernel reports twice the size that was set.
  set_option(second.get(), SOL_SOCKET, SO_SNDBUF, read_option(descriptor(), SOL_SOCKET, SO_SNDBUF) / 2);
  return opened && forbid_fragments(second.get(), address_) ? std::move(second) : FileDescriptor();
}

int Socket::flow_descriptor(std::uint8_t flow) const {
  FileDescriptor& socket = flows_[flow % kFlows];
  if (!socket && now() >= next_flow_at_) {
    if ((socket = open_flow())) {
      bounces_.add_flow(socket.get());
      open_flows_ |= 1U << flow % kFlows;
    } else {
      next_flow_at_ = now() + kPauseWithoutFreePort;
    }
  }
  return socket ? socket.get() : descriptor();
}

FileDescriptor Socket::open_flow() const {
  const Uncancelable uncancelable;
  FileDescriptor flow(open_socket(address_));
  yield_port(flow.get());
  // A filter keeps arrivals out. Being connected would too, but the kernel would then withhold the flow's bounces.
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  const bool opened = ::setsockopt(flow.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0 &&
                      bind_to_free_port(flow.get(), address_, port_range_, PortUse::flow);
  // A range is shared with other users, whose roots cannot choose their ports. Only this option lets them bind here.
  if (!port_range_.empty()) set_option(flow.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(flow.get(), SOL_SOCKET, SO_SNDBUF, read_option(descriptor(), SOL_SOCKET, SO_SNDBUF) / 2);
  return opened && forbid_fragments(flow.get(), address_) ? std::move(flow) : FileDescriptor();
}

std::optional<std::size_t> Socket::path_packet_bytes(const Address& to) const {
  const Uncancelable uncancelable;
  // Only a connected socket can be asked, and the route may depend on the source. It sends nothing.
  const FileDescriptor probe =
      FileDescriptor::not_inherited([&] { return ::socket(family_of(to), SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  const SocketAddress local = SocketAddress::from({address_.ip}), remote = SocketAddress::from(to);
  if (::bind(probe.get(), &local.generic, local.size()) != 0 ||
      ::connect(probe.get(), &remote.generic, remote.size()) != 0)
    return std::nullopt;
  const std::size_t mtu =
      to.is_ipv4() ? read_option(probe.get(), IPPROTO_IP, IP_MTU) : read_option(probe.get(), IPPROTO_IPV6, IPV6_MTU);
  if (mtu <= header_bytes(to)) return std::nullopt;
  return std::min(mtu - header_bytes(to), limits_.packet_bytes);
}

}  // namespace sennit::udp
