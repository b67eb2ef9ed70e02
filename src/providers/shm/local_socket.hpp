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
  /// Where the endpoint at an address accepts connections.
  static SocketName listener(const Address& address);
  /// Exists while an endpoint of the job is at the address. `key` is the `marker_key`, so a process without the job's
  /// key can neither work the name out nor copy it from another machine, to make a remote peer look local. It also
  /// tells whether the endpoint is in a user namespace.
  static SocketName marker(const Address& address, const Secret& key, bool in_user_namespace);
  /// Wakes one incarnation, and exists exactly as long as it.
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

/// Non-blocking. Empty on failure, with `errno` set.
FileDescriptor open_local_socket(int type);
/// Throws `Error`, but returns an empty descriptor if the name is taken.
FileDescriptor bind_local_socket(int type, const SocketName& name);

/// Gives an open socket its name. Throws `Error`, but returns false if the name is taken.
bool name_socket(const FileDescriptor& socket, const SocketName& name);

/// Whether senders may attach descriptors. A listener passes this on to its connections. Kernels before 6.16 always
/// allow it, so this only spares work, and nothing may rely on it.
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
/// Non-blocking. Empty on failure, with `errno` set.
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
