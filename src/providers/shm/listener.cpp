#include "providers/shm/listener.hpp"

namespace sennit::shm {

std::optional<Listener> Listener::open(const Address& address) {
  FileDescriptor socket = bind_local_socket(SOCK_SEQPACKET, SocketName::listener(address));
  if (!socket) return std::nullopt;
  allow_files(socket, false);
  if (::listen(socket.get(), SOMAXCONN) != 0) throw_system_error("listen on a unix socket");
  return Listener(address, std::move(socket));
}

}  // namespace sennit::shm
