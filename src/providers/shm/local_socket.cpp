#include "providers/shm/local_socket.hpp"

#include <fmt/core.h>

#include <cerrno>
#include <cstring>

#include "base/byte_order.hpp"

namespace sennit::shm {
namespace {

/// One message, with room for its descriptors.
struct Envelope {
  Envelope(void* data, std::size_t size) : content{data, size} {}

  iovec content;
  alignas(cmsghdr) std::byte control[CMSG_SPACE(kMostFilesPassed * sizeof(int))]{};
  msghdr header{.msg_iov = &content, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

}  // namespace

SocketName::SocketName(std::string_view text)
    : size_(static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + text.size())) {
  address_.sun_family = AF_UNIX;
  text.copy(address_.sun_path + 1, sizeof address_.sun_path - 1);
}

SocketName SocketName::listener(const Address& address) { return SocketName("sennit/at/" + address.to_string()); }

SocketName SocketName::marker(const Address& address, const Secret& key) {
  return SocketName(fmt::format("sennit/job/{:016x}", key.derive("shm marker", {bytes_of(address)})));
}

SocketName SocketName::doorbell(Incarnation incarnation) {
  return SocketName(fmt::format("sennit/life/{:016x}", static_cast<std::uint64_t>(incarnation)));
}

FileDescriptor open_local_socket(int type) {
  return FileDescriptor(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

FileDescriptor bind_local_socket(int type, const SocketName& name) {
  FileDescriptor socket = open_local_socket(type);
  if (!socket) throw_system_error("open a unix socket");
  if (bind(socket.get(), name.get(), name.size()) == 0) return socket;
  if (errno != EADDRINUSE) throw_system_error("name a unix socket");
  return {};
}

std::optional<ucred> other_end(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? std::optional(peer) : std::nullopt;
}

bool send_with_files(const FileDescriptor& socket, ConstBytes message, std::span<const int> files) {
  Envelope envelope(const_cast<std::byte*>(message.data()), message.size());
  if (!files.empty()) {
    cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    rights->cmsg_len = CMSG_LEN(files.size_bytes());
    std::memcpy(CMSG_DATA(rights), files.data(), files.size_bytes());
  }
  envelope.header.msg_controllen = files.empty() ? 0 : CMSG_SPACE(files.size_bytes());
  return sendmsg(socket.get(), &envelope.header, MSG_NOSIGNAL) >= 0;
}

Arrival receive_with_files(const FileDescriptor& socket, Bytes message, std::vector<FileDescriptor>& files) {
  Envelope envelope(message.data(), message.size());
  const ssize_t size = recvmsg(socket.get(), &envelope.header, MSG_CMSG_CLOEXEC);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Arrival::nothing_yet : Arrival::broken;
  const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  if (rights != nullptr && rights->cmsg_level == SOL_SOCKET && rights->cmsg_type == SCM_RIGHTS) {
    for (std::size_t at = 0; CMSG_LEN(at) < rights->cmsg_len; at += sizeof(int)) {
      files.emplace_back(load<int>(CMSG_DATA(rights) + at));
    }
  }
  const bool cut = (envelope.header.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0;
  return !cut && static_cast<std::size_t>(size) == message.size() ? Arrival::message : Arrival::broken;
}

}  // namespace sennit::shm
