#pragma once

#include <optional>
#include <vector>

#include "paths/machine_notes.hpp"
#include "transport/shared_liveness.hpp"

namespace sennit::sim {

/// The memory that the processes of one simulated host share. They must also share a clock.
class HostMemory {
 public:
  SharedLiveness* open() {
    words_.resize(kWords);
    if (!liveness_) liveness_.emplace(words_);
    return &*liveness_;
  }
  std::span<std::uint64_t> open_path_notes() {
    path_notes_.resize(paths::MachineNotes::kSharedWords);
    return path_notes_;
  }

 private:
  static constexpr std::size_t kWords = 4096;

  std::vector<std::uint64_t> words_, path_notes_;
  std::optional<SharedLiveness> liveness_;
};

}  // namespace sennit::sim
