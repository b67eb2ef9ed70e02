#include "providers/shm/local_socket.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <fstream>

#include "base/byte_order.hpp"
#include "base/uncancelable.hpp"
#include "providers/shm/background_close.hpp"

namespace sennit::shm {
namespace {

constexpr int kPassRights = 83;                // SO_PASSRIGHTS, which older headers lack.
constexpr std::size_t kMostFilesPassed = 253;  // The kernel's limit. It would close any that found no room.

/// One message, with room for its descriptors.
struct Envelope {
  Envelope(void* data, std::size_t size) : content{data, size} {}

  /// Receives the message, and returns what `recvmsg` does. Its descriptors fill the start of `files`, which must all
  /// be empty.
  ssize_t receive(const FileDescriptor& socket, std::span<FileDescriptor, kMostFilesPassed> files) {
    const ForksHeldOff held_off;
    const ssize_t size = recvmsg(socket.get(), &header, MSG_CMSG_CLOEXEC);
    const cmsghdr* rights = size < 0 ? nullptr : CMSG_FIRSTHDR(&header);
    if (rights == nullptr || rights->cmsg_level != SOL_SOCKET || rights->cmsg_type != SCM_RIGHTS) return size;
    for (std::size_t i = 0; i < files.size() && CMSG_LEN(i * sizeof(int)) < rights->cmsg_len; ++i)
      files[i] = {load<int>(CMSG_DATA(rights) + i * sizeof(int)), held_off};
    return size;
  }

  iovec content;
  alignas(cmsghdr) std::byte control[CMSG_SPACE(kMostFilesPassed * sizeof(int))]{};
  msghdr header{.msg_iov = &content, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

bool set_option(const FileDescriptor& socket, int option, int value) {
  return setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value) == 0;
}

// An empty message reads like the end of the connection, unless it comes with credentials.
bool has_unread_messages(const FileDescriptor& connection) {
  const Uncancelable uncancelable;
  if (!set_option(connection, SO_PASSCRED, 1)) return true;
  msghdr header{};
  ssize_t size = recvmsg(connection.get(), &header, MSG_PEEK | MSG_DONTWAIT);
  if (size < 0 && errno == ECONNRESET) size = recvmsg(connection.get(), &header, MSG_PEEK | MSG_DONTWAIT);
  return size < 0 ? errno != ENOTCONN : (header.msg_flags & MSG_CTRUNC) != 0;
}

bool is_listener(const FileDescriptor& socket) {
  int listening = 0;
  socklen_t size = sizeof listening;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ACCEPTCONN, &listening, &size) == 0 && listening != 0;
}

/// Accepts and closes connections that wait at the listener. Returns whether none is left.
bool drop_waiting_connections(const FileDescriptor& listener) {
  while (!background_close_is_backlogged()) {
    const UntrustedSocket waiting = accept_local_socket(listener);
    if (!waiting) return errno == EAGAIN;
  }
  return false;
}

}  // namespace

SocketName::SocketName(std::string_view text)
    : size_(static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + text.size())) {
  address_.sun_family = AF_UNIX;
  text.copy(address_.sun_path + 1, sizeof address_.sun_path - 1);
}

SocketName SocketName::listener(const Address& address) { return SocketName("sennit/at/" + address.to_string()); }

SocketName SocketName::marker(const Address& address, const Secret& key, bool in_user_namespace) {
  const std::uint64_t signature = key.derive("shm marker", {bytes_of(address)});
  return SocketName(fmt::format("sennit/job/{:016x}{}", signature, in_user_namespace ? "/userns" : ""));
}

// It allocates nothing, since an endpoint that stops for lack of memory still wakes its peers.
SocketName SocketName::doorbell(Incarnation incarnation) {
  char text[32];
  std::snprintf(text, sizeof text, "sennit/life/%016" PRIx64, static_cast<std::uint64_t>(incarnation));
  return SocketName(text);
}

Secret marker_key(const Secret& job_key) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat network{};
  stat("/proc/thread-self/ns/net", &network);
  return Secret(job_key.sign("shm marker key", {bytes_of(network.st_ino), std::as_bytes(std::span(boot))}));
}

FileDescriptor open_local_socket(int type) {
  return FileDescriptor::not_inherited([&] { return socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

FileDescriptor bind_local_socket(int type, const SocketName& name) {
  FileDescriptor socket = open_local_socket(type);
  if (!socket) throw_system_error("open a unix socket");
  return name_socket(socket, name) ? std::move(socket) : FileDescriptor();
}

bool name_socket(const FileDescriptor& socket, const SocketName& name) {
  if (bind(socket.get(), name.get(), name.size()) == 0) return true;
  if (errno != EADDRINUSE) throw_system_error("name a unix socket");
  return false;
}

void allow_files(const FileDescriptor& socket, bool allowed) { set_option(socket, kPassRights, allowed); }

UntrustedSocket::~UntrustedSocket() {
  if (!*this) return;
  // Nothing more can arrive after this. It also tells the other end, even if a new child still holds the socket.
  shutdown(get(), SHUT_RDWR);
  const bool empty = is_listener(*this) ? drop_waiting_connections(*this) : !has_unread_messages(*this);
  if (!empty) close_in_background(std::move(*this));
}

UntrustedSocket connect_local_socket(const SocketName& name) {
  const Uncancelable uncancelable;
  if (background_close_is_backlogged()) {
    errno = EAGAIN;
    return UntrustedSocket(FileDescriptor());
  }
  FileDescriptor socket = open_local_socket(SOCK_SEQPACKET);
  if (socket) allow_files(socket, false);
  if (socket && connect(socket.get(), name.get(), name.size()) != 0) socket = {};
  return UntrustedSocket(std::move(socket));
}

UntrustedSocket accept_local_socket(const FileDescriptor& listener) {
  const Uncancelable uncancelable;
  return UntrustedSocket(FileDescriptor::not_inherited(
      [&] { return accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); }));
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

Arrival peek_message(const FileDescriptor& socket, Bytes message, bool& has_files) {
  iovec content{message.data(), message.size()};
  msghdr header{.msg_iov = &content, .msg_iovlen = 1};
  const ssize_t size = recvmsg(socket.get(), &header, MSG_PEEK | MSG_TRUNC);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Arrival::nothing_yet : Arrival::broken;
  has_files = (header.msg_flags & MSG_CTRUNC) != 0;
  return static_cast<std::size_t>(size) == message.size() ? Arrival::message : Arrival::broken;
}

Arrival receive_with_files(const FileDescriptor& socket, Bytes message, std::vector<FileDescriptor>& files) {
  Envelope envelope(message.data(), message.size());
  std::array<FileDescriptor, kMostFilesPassed> passed;
  const ssize_t size = envelope.receive(socket, passed);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Arrival::nothing_yet : Arrival::broken;
  for (FileDescriptor& file : passed) {
    if (!file) break;
    if (fcntl(file.get(), F_GET_SEALS) >= 0) {
      files.push_back(std::move(file));
    } else {
      close_in_background(std::move(file));
    }
  }
  const bool cut = (envelope.header.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0;
  return !cut && static_cast<std::size_t>(size) == message.size() ? Arrival::message : Arrival::broken;
}

}  // namespace sennit::shm
