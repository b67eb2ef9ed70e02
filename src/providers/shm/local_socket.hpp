// Unix sockets with abstract names. Such a name exists only within one network namespace, and only while its socket
// does: so to reach it proves that its holder is local and alive, and SIGKILL leaves nothing behind.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

/// One incarnation of an endpoint. Random, and never 0.
enum class Incarnation : std::uint64_t {};

class SocketName {
 public:
  /// The name at which the endpoint with this address accepts connections.
  static SocketName listener(const Address& address);
  /// The name of a socket that exists while an endpoint of the job is at the address, and that tells whether it is in a
  /// user namespace. `key` is the `marker_key`, so a process without the job's key can neither work the name out nor
  /// copy it from another machine, to make a remote peer look local.
  static SocketName marker(const Address& address, const Secret& key, bool in_user_namespace);
  /// The name of the socket that wakes one incarnation of an endpoint, and that exists exactly as long as it.
  static SocketName doorbell(Incarnation incarnation);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  explicit SocketName(std::string_view text);

  sockaddr_un address_{};
  socklen_t size_;
};

/// A key of this job that differs between machines, and between the network namespaces of one.
Secret marker_key(const Secret& job_key);

/// Opens a non-blocking unix socket of this type. On failure it is empty, and `errno` is set.
FileDescriptor open_local_socket(int type);
/// Opens a unix socket and binds it. Returns an empty descriptor if the name is taken, and throws `Error` on other
/// failures.
FileDescriptor bind_local_socket(int type, const SocketName& name);

/// Gives an open socket its name. Throws `Error`, but returns false if the name is taken.
bool name_socket(const FileDescriptor& socket, const SocketName& name);

/// Sets whether senders may attach descriptors. A listener passes this on to its connections. Kernels before 6.16
/// always allow it, so this only spares work, and nothing may rely on it.
void allow_files(const FileDescriptor& socket, bool allowed);

/// A connection, or a listener, to which anybody may have sent descriptors. It is closed without ever blocking.
class UntrustedSocket : public FileDescriptor {
 public:
  explicit UntrustedSocket(FileDescriptor socket) : FileDescriptor(std::move(socket)) {}
  UntrustedSocket(UntrustedSocket&&) = default;
  ~UntrustedSocket();
};

/// A non-blocking connection that takes no descriptors. Empty on failure, with `errno` set.
UntrustedSocket connect_local_socket(const SocketName& name);
/// Accepts a connection without blocking. On failure it is empty, and `errno` is set.
UntrustedSocket accept_local_socket(const FileDescriptor& listener);

/// Sends one message with descriptors. Returns whether it went.
bool send_with_files(const FileDescriptor& socket, ConstBytes message, std::span<const int> files);

enum class Arrival : std::uint8_t { nothing_yet, message, broken };

/// Copies the next message, which must fill `message` exactly, and leaves it queued with its descriptors.
Arrival peek_message(const FileDescriptor& socket, Bytes message, bool& has_files);

/// Takes one message, which must fill `message` exactly, and the shared memory that came with it. A descriptor of any
/// other kind is closed in the background.
Arrival receive_with_files(const FileDescriptor& socket, Bytes message, std::vector<FileDescriptor>& files);

/// The process and user at the other end of a connection, as the kernel knows them.
std::optional<ucred> other_end(const FileDescriptor& socket);

}  // namespace sennit::shm
