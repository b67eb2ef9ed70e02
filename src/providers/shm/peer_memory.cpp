#include "providers/shm/peer_memory.hpp"

#include <sys/uio.h>

namespace sennit::shm {

IncarnationPage::IncarnationPage(Incarnation incarnation) {
  FileDescriptor file;
  page_ = Segment::create(sizeof incarnation, Access::read_only, file);
  *page_.as<Incarnation>() = incarnation;
}

std::optional<PeerMemory> PeerMemory::attach(const FileDescriptor& socket, Incarnation incarnation,
                                             std::uint64_t incarnation_address) {
  const auto peer = other_end(socket);
  // Another user could make us read, with our rights, a process that it may not, or stall us on a page of its own.
  if (!peer || peer->pid == 0 || peer->uid != geteuid()) return std::nullopt;
  const PeerMemory memory(peer->pid, incarnation, incarnation_address);
  return memory.read(0, {}) ? std::optional(memory) : std::nullopt;
}

// One call reads from one address space, so the incarnation vouches for the bytes.
bool PeerMemory::read(std::uint64_t address, Bytes into) const {
  Incarnation found{};
  const iovec here[] = {{into.data(), into.size()}, {&found, sizeof found}};
  const iovec there[] = {{reinterpret_cast<void*>(address), into.size()},
                         {reinterpret_cast<void*>(incarnation_address_), sizeof found}};
  const ssize_t size = process_vm_readv(process_, here, 2, there, 2, 0);
  return size == static_cast<ssize_t>(into.size() + sizeof found) && found == incarnation_;
}

}  // namespace sennit::shm
