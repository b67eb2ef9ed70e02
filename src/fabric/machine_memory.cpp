#include "fabric/machine_memory.hpp"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/fork.hpp"
#include "base/random.hpp"

namespace sennit::fabric {
namespace {

constexpr std::size_t kWords = 32768;
constexpr int kOnlyOwner = 0600;

std::uint64_t namespace_of(const char* link) {
  struct stat status{};
  return stat(link, &status) == 0 ? status.st_ino : 0;
}

/// Some bits of the name are in the size, which can be read without attaching.
std::size_t size_for(std::uint64_t name, std::size_t words) {
  return (1 + words) * sizeof(std::uint64_t) + name % 4096;
}

/// The segments of this size that only our user can have made or can touch, lowest id first.
std::vector<int> candidates(std::size_t size) {
  shm_info totals{};
  const int highest = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&totals));
  std::vector<int> ids;
  for (int index = 0; index <= highest; ++index) {
    shmid_ds status{};
    const int id = shmctl(index, SHM_STAT, &status);
    const ipc_perm& access = status.shm_perm;
    const bool ours = access.cuid == geteuid() && access.uid == geteuid() && (access.mode & 0777) == kOnlyOwner;
    if (id >= 0 && ours && status.shm_segsz == size) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

/// Null unless the segment has this name, or had none yet.
std::uint64_t* attach(int id, std::uint64_t name) {
  void* memory = shmat(id, nullptr, 0);
  if (reinterpret_cast<std::intptr_t>(memory) == -1) return nullptr;
  auto* words = static_cast<std::uint64_t*>(memory);
  std::uint64_t found = 0;
  if (std::atomic_ref(words[0]).compare_exchange_strong(found, name) || found == name) return words;
  shmdt(memory);
  return nullptr;
}

std::uint64_t* find(std::uint64_t name, std::size_t size) {
  for (const int id : candidates(size)) {
    if (std::uint64_t* words = attach(id, name)) return words;
  }
  return nullptr;
}

std::uint64_t* create(std::uint64_t name, std::size_t size) {
  const int id = shmget(IPC_PRIVATE, size, kOnlyOwner);
  if (id < 0) return nullptr;
  std::uint64_t* own = attach(id, name);
  shmctl(id, IPC_RMID, nullptr);
  // Of those that are made at the same moment, everybody takes the same one.
  std::uint64_t* first = find(name, size);
  if (own != nullptr) shmdt(own);
  return first;
}

}  // namespace

MachineMemory::MachineMemory(const Secret& job_key, const Address& own_address)
    : MachineMemory(job_key.derive("machine memory 1", {bytes_of(own_address.ip)}), kWords) {}

MachineMemory::MachineMemory(std::uint64_t topic, std::size_t words) : words_(words) {
  const std::uint64_t network = namespace_of("/proc/thread-self/ns/net"), clock = namespace_of("/proc/self/ns/time");
  if (network == 0) return;  // Without /proc, nothing shows that the others keep the same time.
  const std::uint64_t name = mix(mix(topic + network) + clock) | 1ULL << 63;
  const ForksHeldOff held_off;
  segment_ = find(name, size_for(name, words));
  if (segment_ == nullptr) segment_ = create(name, size_for(name, words));
  if (segment_ != nullptr) madvise(segment_, size_for(name, words), MADV_DONTFORK);
}

MachineMemory::~MachineMemory() {
  if (segment_ != nullptr) shmdt(segment_);
}

std::span<std::uint64_t> MachineMemory::words() const {
  return segment_ != nullptr ? std::span(segment_ + 1, words_) : std::span<std::uint64_t>();
}

}  // namespace sennit::fabric
