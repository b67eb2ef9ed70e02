#pragma once

#include <sys/mman.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "link/inboxes.hpp"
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
  std::span<std::uint64_t> open_inboxes(std::uint32_t epoch) {
    auto& words = inboxes_[epoch];
    if (!words) {
      void* memory =
          mmap(nullptr, kInboxesBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      if (memory == MAP_FAILED) throw std::bad_alloc();
      madvise(memory, kInboxesBytes, MADV_NOHUGEPAGE);
      words.reset(static_cast<std::uint64_t*>(memory));
    }
    return {words.get(), link::Inboxes::words()};
  }

  /// For each node whose process spins, the call that makes it look at its inbox.
  std::map<std::uint32_t, std::function<void()>> spinners;

 private:
  static constexpr std::size_t kInboxesBytes = link::Inboxes::words() * sizeof(std::uint64_t);
  struct Unmap {
    void operator()(std::uint64_t* words) const { munmap(words, kInboxesBytes); }
  };

  std::map<std::uint32_t, std::unique_ptr<std::uint64_t, Unmap>> inboxes_;
  std::map<std::uint32_t, link::MachineState::Pointer> machine_states_;
  std::vector<std::uint64_t> path_notes_;
};

}  // namespace sennit::sim
