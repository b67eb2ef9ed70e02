#pragma once

#include <utility>

namespace sennit::plugin::open_mpi {

/// The reads of the queue of `mtl/ofi`, which are all that a blocking send does while it waits.
class Polls {
 public:
  using Progress = void (*)();

  /// From now on this thread calls `progress`, unless that is null, before each read. Returns what it called until now.
  static Progress precede_with(Progress progress) { return std::exchange(preceding_, progress); }

  /// Call as a read begins.
  static void note() {
    if (const Progress progress = precede_with(nullptr)) {  // It reads too.
      progress();
      precede_with(progress);
    }
  }

 private:
  static inline constinit thread_local Progress preceding_ = nullptr;
};

}  // namespace sennit::plugin::open_mpi
