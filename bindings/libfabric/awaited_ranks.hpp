// Open MPI 4's osc/pt2pt takes its answers by receives from any rank, so while a one-sided call waits for one, nothing
// names its target and the library does not watch that. A call that has waited for a while therefore gets a receive
// from each rank that it may be waiting for. No message matches those, and the failure of one ends the job.
#pragma once

#include <optional>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::plugin {

using MpiWindow = struct OpenMpiWindow*;
using MpiGroup = struct OpenMpiGroup*;

/// Lasts for one such call. osc/pt2pt refuses MPI_THREAD_MULTIPLE, so no other thread is in MPI meanwhile.
class AwaitedRanks {
 public:
  static constexpr int kAll = -1;

  explicit AwaitedRanks(MpiWindow window, int rank = kAll) : window_(window), rank_(rank) { current_ = this; }
  /// The group must last while the call waits.
  explicit AwaitedRanks(MpiGroup group) : group_(group) { current_ = this; }
  AwaitedRanks(const AwaitedRanks&) = delete;
  AwaitedRanks& operator=(const AwaitedRanks&) = delete;
  ~AwaitedRanks() {
    current_ = nullptr;
    if (!receives_.empty()) cancel_receives();
  }

  /// For Open MPI to call now and then while it polls.
  static int look();

 private:
  /// Shorter waits are spared the receives. The deadline of 10 s has room for this.
  static constexpr Duration kLongWait = std::chrono::milliseconds(100);

  std::vector<int> ranks_in_world() const;
  void post_receives();
  void cancel_receives();

  static inline constinit thread_local AwaitedRanks* current_ = nullptr;  ///< Null once it has its receives.

  MpiWindow window_ = nullptr;
  MpiGroup group_ = nullptr;  ///< Null for the window's.
  int rank_ = kAll;
  std::optional<Time> since_;
  std::vector<void*> receives_;
};

}  // namespace sennit::plugin
