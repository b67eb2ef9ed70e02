// Reading a peer's private memory with cross-memory attach (`process_vm_readv`), as Open MPI and UCX do. Unlike them we
// never write to another process, since a writer that was paused could land in a buffer whose receive has long failed.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "providers/shm/local_socket.hpp"
#include "providers/shm/segment.hpp"

namespace sennit::shm {

/// Holds our incarnation for peers that read our memory, in a page that no child inherits. A forked child has all else
/// at the same addresses, and one of its own children may get our process id once we have died.
class IncarnationPage {
 public:
  /// Throws `Error`.
  explicit IncarnationPage(Incarnation incarnation);

  std::uint64_t address() const { return reinterpret_cast<std::uintptr_t>(page_.as<Incarnation>()); }

 private:
  Segment page_;
};

class PeerMemory {
 public:
  /// The memory of the process at the other end of `socket`, which keeps its incarnation at `incarnation_address`.
  /// Nothing if that is another user's, or in another namespace of processes, or if the kernel forbids us to read it.
  static std::optional<PeerMemory> attach(const FileDescriptor& socket, Incarnation incarnation,
                                          std::uint64_t incarnation_address);

  /// Copies bytes from the peer's memory. Returns false if they could not be read, if it has begun to exit, or if
  /// another process has since taken its process id.
  bool read(std::uint64_t address, Bytes into) const;

 private:
  PeerMemory(pid_t process, Incarnation incarnation, std::uint64_t incarnation_address, std::uint64_t exit_flag_address)
      : process_(process),
        incarnation_(incarnation),
        incarnation_address_(incarnation_address),
        exit_flag_address_(exit_flag_address) {}

  pid_t process_;
  Incarnation incarnation_;
  std::uint64_t incarnation_address_;
  std::uint64_t exit_flag_address_;
};

}  // namespace sennit::shm
