#include "fabric/stack/machine_memory.hpp"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "base/fork.hpp"
#include "base/random.hpp"

namespace sennit::fabric {
namespace {

constexpr int kOnlyOwner = 0600;
/// A bit in a segment's name that marks it as a proposal, which may yet lose to another that was made at the same
/// moment.
constexpr std::uint64_t kProposed = 1ULL << 62;

std::uint64_t namespace_of(const char* link) {
  struct stat status{};
  return stat(link, &status) == 0 ? status.st_ino : 0;
}

/// The size in bytes of the segment with this name. It encodes some bits of the name, since a size can be read without
/// attaching.
std::size_t size_for(std::uint64_t name, std::size_t words) {
  return (1 + words) * sizeof(std::uint64_t) + name % 4096;
}

/// The segments of this size that are marked for removal, and that only our user can have made or can touch, lowest id
/// first.
std::vector<int> ids_of_size(std::size_t size) {
  shm_info totals{};
  const int highest = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&totals));
  const uid_t user = geteuid();
  std::vector<int> ids;
  for (int index = 0; index <= highest; ++index) {
    shmid_ds status{};
    const int id = shmctl(index, SHM_STAT, &status);
    const ipc_perm& access = status.shm_perm;
    const bool ours = access.cuid == user && access.uid == user && (access.mode & 0777) == kOnlyOwner;
    if (id >= 0 && ours && (access.mode & SHM_DEST) != 0 && status.shm_segsz == size) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

/// Open MPI replaces `shmdt` by a function that parses /proc/self/maps, which takes half a millisecond. It does so to
/// drop registrations of the memory, and nobody registers this.
struct Detach {
  void operator()(std::uint64_t* words) const { syscall(SYS_shmdt, words); }
};
using Segment = std::unique_ptr<std::uint64_t, Detach>;

Segment attach(int id) {
  void* memory = shmat(id, nullptr, 0);
  return Segment(reinterpret_cast<std::intptr_t>(memory) != -1 ? static_cast<std::uint64_t*>(memory) : nullptr);
}

bool rename(const Segment& segment, std::uint64_t from, std::uint64_t to) {
  return std::atomic_ref(*segment).compare_exchange_strong(from, to);
}

/// Attaches to the segment with this name and size that has the lowest id, and returns it with that id.
std::pair<Segment, int> find(std::uint64_t name, std::size_t size) {
  for (const int id : ids_of_size(size)) {
    if (Segment segment = attach(id); segment && std::atomic_ref(*segment) == name) return {std::move(segment), id};
  }
  return {};
}

Segment propose(std::uint64_t name, std::size_t size) {
  const int id = shmget(IPC_PRIVATE, size, kOnlyOwner | SHM_NORESERVE);
  if (id < 0) return nullptr;
  Segment segment = attach(id);
  shmctl(id, IPC_RMID, nullptr);
  if (segment) rename(segment, 0, name | kProposed);
  return segment;
}

/// Gives the name to the first proposed segment, after striking out all other proposals, so that at most one ever gets
/// it. Returns false if none is proposed.
bool elect(std::uint64_t name, std::size_t size) {
  const auto [first, first_id] = find(name | kProposed, size);
  if (!first) return false;
  for (const int id : ids_of_size(size)) {
    const Segment other = id != first_id ? attach(id) : nullptr;
    if (!other) continue;
    if (std::atomic_ref(*other) == (name | kProposed)) rename(other, name | kProposed, 0);
    if (std::atomic_ref(*other) == name) return true;
  }
  rename(first, name | kProposed, name);
  return true;
}

// A segment without our name may be another program's, so only its maker ever writes to one.
Segment find_or_make(std::uint64_t name, std::size_t size) {
  constexpr int kMostRounds = 64;  // Another round is needed only if a neighbour strikes out our choice, or exits.
  Segment own;
  for (int round = 0; round < kMostRounds; ++round) {
    if (Segment named = find(name, size).first) return named;
    if (elect(name, size)) continue;
    own = propose(name, size);
    if (!own) break;
  }
  return nullptr;
}

}  // namespace

std::uint64_t MachineMemory::topic_of(const Secret& key, const Address& own_address, Duration peer_timeout) {
  return key.derive("machine state 2", {bytes_of(own_address.ip), bytes_of(peer_timeout)});
}

MachineMemory::MachineMemory(std::uint64_t topic, std::size_t words) : words_(words) {
  const std::uint64_t network = namespace_of("/proc/thread-self/ns/net"), clock = namespace_of("/proc/self/ns/time");
  if (network == 0) return;  // Without /proc, nothing shows that the others keep the same time.
  const std::uint64_t name = (mix(mix(topic + network) + clock) | 1ULL << 63) & ~kProposed;
  const ForksHeldOff held_off;
  segment_ = find_or_make(name, size_for(name, words)).release();
  if (segment_ == nullptr) return;
  // Most pages are never used, and a core dump would allocate them all.
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) madvise(segment_, size_for(name, words), advice);
}

MachineMemory::~MachineMemory() {
  if (segment_ != nullptr) Detach{}(segment_);
}

std::span<std::uint64_t> MachineMemory::words() const {
  return segment_ != nullptr ? std::span(segment_ + 1, words_) : std::span<std::uint64_t>();
}

}  // namespace sennit::fabric
