// The memory of groups' shared slots (algorithms/shared_slots.hpp).
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace sennit::collectives {

class SlotMemory {
 public:
  /// Memory that is shared with all on this machine who give the same name and size, and is zero at first. Null if the
  /// system has none, or if too much of what this object has returned is still held.
  std::shared_ptr<void> attach(std::uint64_t name, std::size_t size_bytes);

 private:
  std::vector<std::weak_ptr<void>> attached_;
};

}  // namespace sennit::collectives
