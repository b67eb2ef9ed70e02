#pragma once

#include <map>
#include <vector>

#include "link/machine_state.hpp"
#include "paths/machine_notes.hpp"

namespace sennit::sim {

/// The memory that the processes of one simulated host share. They must also share a clock.
class HostMemory {
 public:
  std::span<std::uint64_t> machine_state(std::uint32_t epoch) {
    if (!machine_states_.contains(epoch)) machine_states_.emplace(epoch, link::MachineState::open({}));
    return {reinterpret_cast<std::uint64_t*>(machine_states_.at(epoch).get()), link::MachineState::words()};
  }
  std::span<std::uint64_t> open_path_notes() {
    path_notes_.resize(paths::MachineNotes::kSharedWords);
    return path_notes_;
  }

 private:
  std::map<std::uint32_t, link::MachineState::Pointer> machine_states_;
  std::vector<std::uint64_t> path_notes_;
};

}  // namespace sennit::sim
