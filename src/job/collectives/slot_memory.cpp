#include "job/collectives/slot_memory.hpp"

#include "fabric/stack/machine_memory.hpp"

namespace sennit::collectives {

std::shared_ptr<void> SlotMemory::attach(std::uint64_t name, std::size_t size_bytes) {
  constexpr std::size_t kMostAttached = 16;  // By default a whole machine may have only 4,096 segments.
  std::erase_if(attached_, [](const auto& each) { return each.expired(); });
  if (attached_.size() == kMostAttached) return nullptr;
  const auto memory = std::make_shared<fabric::MachineMemory>(name, size_bytes / sizeof(std::uint64_t) + 1);
  if (memory->words().empty()) return nullptr;
  attached_.push_back(memory);
  return {memory, memory->words().data()};
}

}  // namespace sennit::collectives
