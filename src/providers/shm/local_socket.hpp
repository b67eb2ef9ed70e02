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
  /// Where the endpoint at an address takes calls.
  static SocketName listener(const Address& address);
  /// Exists while an endpoint with this key is at the address. A stranger cannot work it out, and so cannot make a
  /// remote peer look local.
  static SocketName marker(const Address& address, const Secret& key);
  /// Wakes one incarnation, and exists exactly as long as it.
  static SocketName doorbell(Incarnation incarnation);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  explicit SocketName(std::string_view text);

  sockaddr_un address_{};
  socklen_t size_;
};

/// Non-blocking. Empty on failure, with `errno` set.
FileDescriptor open_local_socket(int type);
/// Throws `Error`, but returns an empty descriptor if the name is taken.
FileDescriptor bind_local_socket(int type, const SocketName& name);

inline constexpr std::size_t kMostFilesPassed = 3;

/// Sends one message with descriptors. Returns whether it went.
bool send_with_files(const FileDescriptor& socket, ConstBytes message, std::span<const int> files);

enum class Arrival : std::uint8_t { nothing_yet, message, broken };

/// Takes one message, which must fill `message` exactly, and the descriptors that came with it.
Arrival receive_with_files(const FileDescriptor& socket, Bytes message, std::vector<FileDescriptor>& files);

/// The process and user at the other end of a connection, as the kernel knows them.
std::optional<ucred> other_end(const FileDescriptor& socket);

}  // namespace sennit::shm
