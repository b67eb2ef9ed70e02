#pragma once

#include <utility>

#include "bindings/libfabric/per_thread.hpp"

namespace sennit::plugin::open_mpi {

/// The reads of the queue of `mtl/ofi`, which are all that a blocking send does while it waits.
class Polls {
 public:
  using Progress = void (*)();

  /// From now on this thread calls `progress`, unless that is null, before each read. Returns what it called until now.
  static Progress precede_with(Progress progress) { return std::exchange(Preceding::value(), progress); }

  /// Call as a read begins.
  static void note() {
    if (Preceding::value() != nullptr) [[unlikely]] {
      call_preceding();
    }
  }

 private:
  using Preceding = PerThread<Progress, Polls>;

  [[gnu::noinline]] static void call_preceding() {
    const Progress progress = precede_with(nullptr);  // It reads too.
    progress();
    precede_with(progress);
  }
};

}  // namespace sennit::plugin::open_mpi
