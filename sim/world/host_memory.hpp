#pragma once

#include <optional>
#include <vector>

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

 private:
  static constexpr std::size_t kWords = 4096;

  std::vector<std::uint64_t> words_;
  std::optional<SharedLiveness> liveness_;
};

}  // namespace sennit::sim
