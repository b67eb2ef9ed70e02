#include "providers/shm/peer_memory.hpp"

#include <sys/uio.h>

#include "base/at_exit.hpp"

namespace sennit::shm {
namespace {

struct PageContents {
  Incarnation incarnation{};
  std::uint64_t exit_flag_address = 0;  ///< Where the process keeps `exit_has_begun`.
};

iovec remote(std::uint64_t address, std::size_t size_bytes) { return {reinterpret_cast<void*>(address), size_bytes}; }

}  // namespace

IncarnationPage::IncarnationPage(Incarnation incarnation) {
  FileDescriptor file;
  page_ = Segment::create(sizeof(PageContents), Access::read_only, file);
  *page_.as<PageContents>() = {incarnation, reinterpret_cast<std::uintptr_t>(&exit_has_begun)};
}

std::optional<PeerMemory> PeerMemory::attach(const FileDescriptor& socket, Incarnation incarnation,
                                             std::uint64_t incarnation_address) {
  const auto peer = other_end(socket);
  // Another user could make us read, with our rights, a process that it may not, or stall us on a page of its own.
  if (!peer || peer->pid == 0 || peer->uid != geteuid()) return std::nullopt;
  PageContents page;
  const iovec here{&page, sizeof page}, there = remote(incarnation_address, sizeof page);
  if (process_vm_readv(peer->pid, &here, 1, &there, 1, 0) != sizeof page || page.incarnation != incarnation)
    return std::nullopt;
  return PeerMemory(peer->pid, incarnation, incarnation_address, page.exit_flag_address);
}

// One call reads from one address space, and in order. So the incarnation vouches for the bytes, and the flag shows
// that no exit handler had yet run, even if a signal handler has called `exit` and the peer could tell us nothing.
bool PeerMemory::read(std::uint64_t address, Bytes into) const {
  Incarnation found{};
  std::uint8_t exits = 0;
  static_assert(sizeof exits == sizeof exit_has_begun);
  const iovec here[] = {{into.data(), into.size()}, {&found, sizeof found}, {&exits, sizeof exits}};
  const iovec there[] = {remote(address, into.size()), remote(incarnation_address_, sizeof found),
                         remote(exit_flag_address_, sizeof exits)};
  const ssize_t size = process_vm_readv(process_, here, 3, there, 3, 0);
  return size == static_cast<ssize_t>(into.size() + sizeof found + sizeof exits) && found == incarnation_ && exits == 0;
}

}  // namespace sennit::shm
