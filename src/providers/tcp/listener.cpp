#include "providers/tcp/listener.hpp"

#include <netinet/tcp.h>

#include <cerrno>

#include "base/interface.hpp"
#include "base/port_range.hpp"
#include "base/socket_address.hpp"
#include "base/uncancelable.hpp"

namespace sennit::tcp {
namespace {

// What TCP may assume of any path (RFC 9293, section 3.7.1).
constexpr int kSmallSegmentBytes = 536;

void set_option(const FileDescriptor& socket, int level, int name, int value = 1) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

bool bind_to(const FileDescriptor& socket, const Address& address) {
  const SocketAddress local = SocketAddress::from(address);
  return ::bind(socket.get(), &local.generic, local.size()) == 0;
}

Address local_address(const FileDescriptor& socket) {
  SocketAddress local{};
  socklen_t size = sizeof local;
  ::getsockname(socket.get(), &local.generic, &size);
  return to_address(local.generic);
}

}  // namespace

Listener::Listener(const Settings& settings)
    : port_range_(settings.port_range), address_(choose_interface(list_interfaces(), settings.interface).address) {
  const auto take = [this](std::uint16_t port) { return listen_at(port); };
  const bool from_range = settings.port == 0 && !port_range_.empty();
  if (from_range ? !take_any_port(port_range_, PortUse::endpoint, take) : !take(settings.port))
    throw_bind_error({address_.ip, settings.port}, port_range_);
  address_ = local_address(socket_);
  // A caller takes no descriptor of ours until it has something to show.
  set_option(socket_, IPPROTO_TCP, TCP_DEFER_ACCEPT,
             static_cast<int>(std::chrono::ceil<std::chrono::seconds>(settings.peer_timeout).count()));
  // Connections may leave from this port too, so listeners cannot use a range up. Set before, it would admit a
  // listener.
  if (!port_range_.empty()) set_option(socket_, SOL_SOCKET, SO_REUSEPORT);
}

// Accepted connections inherit these options.
FileDescriptor Listener::open_socket() const {
  FileDescriptor socket = FileDescriptor::not_inherited(
      [&] { return ::socket(address_.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!socket) return socket;
  set_option(socket, SOL_SOCKET, SO_REUSEADDR);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY);
  return socket;
}

bool Listener::listen_at(std::uint16_t port) {
  socket_ = own_or_throw(open_socket(), "open a TCP socket");
  return bind_to(socket_, {address_.ip, port}) && ::listen(descriptor(), SOMAXCONN) == 0;
}

Link Listener::accept() const {
  const Uncancelable uncancelable;
  SocketAddress caller{};
  socklen_t size = sizeof caller;
  FileDescriptor socket = FileDescriptor::not_inherited(
      [&] { return ::accept4(descriptor(), &caller.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC); });
  return {std::move(socket), to_address(caller.generic)};
}

Link Listener::dial(const Address& to, Segments segments) const {
  const Uncancelable uncancelable;
  if (port_range_.empty()) return dial_from(0, to, segments);
  Link link;
  take_any_port(port_range_, PortUse::flow, [&](std::uint16_t port) {
    if (to == Address{address_.ip, port}) return false;  // TCP would connect the socket to itself.
    link = dial_from(port, to, segments);
    return link.socket || (errno != EADDRINUSE && errno != EADDRNOTAVAIL);
  });
  return link;
}

Link Listener::dial_from(std::uint16_t port, const Address& to, Segments segments) const {
  FileDescriptor socket = open_socket();
  if (!socket) return {};
  if (segments == Segments::small) set_option(socket, IPPROTO_TCP, TCP_MAXSEG, kSmallSegmentBytes);
  // Either option lets connections to different peers share a port.
  if (port == 0) set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  if (port != 0) set_option(socket, SOL_SOCKET, SO_REUSEPORT);
  const SocketAddress remote = SocketAddress::from(to);
  if (!bind_to(socket, {address_.ip, port})) return {};
  if (::connect(socket.get(), &remote.generic, remote.size()) != 0 && errno != EINPROGRESS) return {};
  const Address caller = local_address(socket);
  if (caller != to) return {std::move(socket), caller};
  errno = ECONNREFUSED;  // The kernel has given us the port that we call, so nobody listens there.
  return {};
}

}  // namespace sennit::tcp
