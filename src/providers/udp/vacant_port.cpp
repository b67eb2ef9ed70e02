#include "providers/udp/vacant_port.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <string>

#include "base/socket_address.hpp"
#include "providers/udp/socket.hpp"

namespace sennit::udp {
namespace {

constexpr std::size_t kIpv4Offset = 12;

bool bind_to(int socket, const Address& address) {
  const SocketAddress local = SocketAddress::from(address);
  return ::bind(socket, &local.generic, local.size()) == 0;
}

Address wildcard(bool ipv4, std::uint16_t port) {
  return ipv4 ? Address::ipv4(INADDR_ANY, port) : Address{.port = port};
}

FileDescriptor open_plain(bool ipv4) {
  return FileDescriptor::not_inherited(
      [&] { return ::socket(ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

/// Returns `wanted`, or for 0 any port, if that is free at every address. Otherwise it returns 0.
std::uint16_t port_free_at_every_address(bool ipv4, std::uint16_t wanted = 0) {
  const FileDescriptor scout = open_plain(ipv4);
  SocketAddress found{};
  socklen_t size = sizeof found;
  const bool bound =
      bind_to(scout.get(), wildcard(ipv4, wanted)) && ::getsockname(scout.get(), &found.generic, &size) == 0;
  return bound ? to_address(found.generic).port : 0;
}

FileDescriptor open_unbound(bool ipv4) {
  FileDescriptor socket = open_plain(ipv4);
  const int fd = socket.get();
  const bool tells_destination =
      ipv4 ? set_option(fd, IPPROTO_IP, IP_PKTINFO)
           : set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO) && set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY);
  return tells_destination && set_option(fd, SOL_SOCKET, SO_REUSEPORT) ? std::move(socket) : FileDescriptor();
}

FileDescriptor open_local() {
  return FileDescriptor::not_inherited([] { return ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
}

sockaddr_un name_of_lock(const Address& address) {
  const std::string text = "sennit-bind-" + address.to_string();
  sockaddr_un name{.sun_family = AF_UNIX};
  std::ranges::copy(text, &name.sun_path[1]);  // In the abstract namespace, so that it ends with its holder.
  return name;
}

Address destination_of(const msghdr& message, const Address& own) {
  const cmsghdr* note = CMSG_FIRSTHDR(&message);
  if (note == nullptr) return wildcard(own.is_ipv4(), own.port);
  if (!own.is_ipv4()) return {load<decltype(Address::ip)>(CMSG_DATA(note)), own.port};
  return Address::ipv4(ntohl(load<in_pktinfo>(CMSG_DATA(note)).ipi_addr.s_addr), own.port);
}

template <class Info>
void attach(msghdr& message, int level, int type, const Info& info) {
  message.msg_controllen = CMSG_SPACE(sizeof info);
  auto* note = static_cast<cmsghdr*>(message.msg_control);
  note->cmsg_len = CMSG_LEN(sizeof info);
  note->cmsg_level = level;
  note->cmsg_type = type;
  store(CMSG_DATA(note), info);
}

}  // namespace

std::optional<VacantPort> VacantPort::Finder::try_to_take(const Address& address) {
  // An endpoint with spare sockets would let us bind beside it. It holds the address's lock.
  if (!lock_tester_) lock_tester_ = open_local();
  const sockaddr_un lock = name_of_lock(address);
  if (::connect(lock_tester_.get(), reinterpret_cast<const sockaddr*>(&lock), sizeof lock) == 0) return std::nullopt;
  const bool ipv4 = address.is_ipv4();
  FileDescriptor& socket = unbound_[ipv4 ? 1 : 0];
  if (!socket) socket = open_unbound(ipv4);
  if (!bind_to(socket.get(), wildcard(ipv4, address.port))) return std::nullopt;
  return VacantPort(std::exchange(socket, {}), address);
}

std::optional<VacantPort::Packet> VacantPort::receive() {
  SocketAddress from{};
  iovec piece{start_.data(), start_.size()};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(in6_pktinfo))]{};
  msghdr message{&from, sizeof from, &piece, 1, control, sizeof control, 0};
  const ssize_t size = ::recvmsg(descriptor(), &message, 0);
  if (size < 0) return std::nullopt;
  return Packet{to_address(from.generic), destination_of(message, address_), std::span(start_).first(size)};
}

bool VacantPort::send_from_fresh_port(const Address& host, const PortRange& range, const Address& to,
                                      ConstBytes packet) {
  FileDescriptor fresh = open_unbound(host.is_ipv4());
  const Address any = wildcard(host.is_ipv4(), 0);
  if (!fresh || (!range.empty() && !bind_to_free_port(fresh.get(), any, range, PortUse::flow))) return false;
  VacantPort(std::move(fresh), host).send(to, packet);
  return true;
}

void VacantPort::send(const Address& from, const Address& to, ConstBytes packet) const {
  SocketAddress remote = SocketAddress::from(to);
  iovec piece{const_cast<std::byte*>(packet.data()), packet.size()};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(in6_pktinfo))]{};
  msghdr message{&remote, remote.size(), &piece, 1, control, 0, 0};
  if (address_.is_ipv4()) {
    attach(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = load<in_addr>(&from.ip[kIpv4Offset])});
  } else {
    attach(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = load<in6_addr>(from.ip.data())});
  }
  ::sendmsg(descriptor(), &message, 0);
}

std::size_t VacantPort::unsent_bytes() const {
  int bytes = 0;
  ::ioctl(descriptor(), SIOCOUTQ, &bytes);
  return static_cast<std::size_t>(bytes);
}

bool bind_to_free_port(int socket, const Address& host, const PortRange& range, PortUse use) {
  if (!range.empty()) {
    const auto take = [&](std::uint16_t port) {
      return port_free_at_every_address(host.is_ipv4(), port) != 0 && bind_to(socket, {host.ip, port});
    };
    return use == PortUse::flow ? take_port(range, use, take) : take_any_port(range, use, take);
  }
  constexpr int kMostDraws = 32;
  std::uint16_t port = 0;
  for (int draws = 0; draws < kMostDraws; ++draws) {
    port = port_free_at_every_address(host.is_ipv4());
    if (port == 0 || (port % 2 == 0) == (use == PortUse::endpoint)) break;
  }
  // Somebody may take the port between the two binds. Any port is then better than none.
  return bind_to(socket, {host.ip, port}) || bind_to(socket, {host.ip, 0});
}

bool bind_over_vacant_port(int socket, const Address& address, const PortRange& range, FileDescriptor& lock) {
  if (address.port == 0) {
    errno = EADDRINUSE;  // In case the range has no port to try.
    return bind_to_free_port(socket, address, range, PortUse::endpoint) ||
           take_any_port(range, PortUse::flow, [&](std::uint16_t port) {
             return bind_over_vacant_port(socket, {address.ip, port}, range, lock);
           });
  }
  if (bind_to(socket, address)) return true;
  if (errno != EADDRINUSE) return false;
  FileDescriptor taken = lock_address(address);
  const auto bind_with = [&](int option) {
    const bool shared = set_option(socket, SOL_SOCKET, option) && bind_to(socket, address);
    set_option(socket, SOL_SOCKET, option, 0);
    return shared;
  };
  const bool may_be_a_flows = range.contains(address.port) && use_of(address.port) == PortUse::flow;
  const bool bound = taken && (bind_with(SO_REUSEPORT) || (may_be_a_flows && bind_with(SO_REUSEADDR)));
  if (bound) lock = std::move(taken);
  errno = EADDRINUSE;
  return bound;
}

FileDescriptor lock_address(const Address& address) {
  const sockaddr_un name = name_of_lock(address);
  FileDescriptor lock = open_local();
  ::shutdown(lock.get(), SHUT_RD);  // Anybody could otherwise send it a descriptor whose close blocks ours.
  const bool locked = ::bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
  return locked ? std::move(lock) : FileDescriptor();
}

}  // namespace sennit::udp
