// Open MPI 4's osc/pt2pt takes its answers by receives from any rank, so while a one-sided call waits for one, nothing
// names its target and the library does not watch that. A call that has waited for a while therefore gets a receive
// from each rank that it is waiting for. The plug-in posts those as watches, and the failure of one ends the job.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "bindings/libfabric/open_mpi/window_locks.hpp"
#include "sennit/time.hpp"

namespace sennit::plugin::open_mpi {

using MpiGroup = struct OpenMpiGroup*;

/// Those receives.
class Watch {
 public:
  /// In rising order.
  bool has(const std::vector<int>& ranks) const;
  /// The ranks are those of the group, or else of the window's, in rising order.
  void set(const std::vector<int>& ranks, MpiWindow window, MpiGroup group = nullptr);
  void clear() {
    if (!receives_.empty()) keep_only({});
  }

 private:
  void keep_only(const std::vector<int>& ranks);

  std::map<int, void*> receives_;  ///< By rank. Null for one of another world.
};

/// Lasts for one such call. Only the form with a group is safe under MPI_THREAD_MULTIPLE, which osc/pt2pt refuses.
class AwaitedRanks {
 public:
  static constexpr int kOwing = -1;           ///< Those that owe an answer on this window.
  static constexpr int kOwingOrHolders = -2;  ///< And if there is none, those that hold this rank's lock.

  explicit AwaitedRanks(MpiWindow window, int rank = kOwing) : window_(window), rank_(rank) { current_ = this; }
  /// The group must last while the call waits.
  explicit AwaitedRanks(MpiGroup group) : group_(group) { current_ = this; }
  AwaitedRanks(const AwaitedRanks&) = delete;
  AwaitedRanks& operator=(const AwaitedRanks&) = delete;
  ~AwaitedRanks() {
    current_ = nullptr;
    watch_.clear();
  }

  /// For Open MPI to call now and then while it polls.
  static int look();

 private:
  bool is_fixed() const { return window_ == nullptr || rank_ >= 0 || !WindowLocks::are_followed(); }
  std::vector<int> ranks() const;

  static inline constinit thread_local AwaitedRanks* current_ = nullptr;  ///< Null if its receives need no change.

  MpiWindow window_ = nullptr;
  MpiGroup group_ = nullptr;  ///< Null for the window's.
  int rank_ = kOwing;
  std::optional<Time> since_;
  Watch watch_;
};

/// MPI_Win_start and MPI_Win_complete, or MPI_Win_post and MPI_Win_wait. Open MPI keeps the group in between.
template <class Kind>
struct Epoch {
  /// Never destroyed: the program's exit handlers may still use its windows.
  static inline auto& groups = *new std::map<MpiWindow, MpiGroup>;
  static inline constinit std::mutex mutex;

  struct Begin {
    static int repaired(MpiGroup group, int assertions, MpiWindow window) {
      const int error = original(group, assertions, window);
      const std::lock_guard lock(mutex);
      if (error == 0) groups[window] = group;
      return error;
    }
    static inline decltype(&repaired) original;
  };
  struct End {
    static int repaired(MpiWindow window) {
      std::unique_lock lock(mutex);
      const auto begun = groups.extract(window);
      lock.unlock();
      if (begun.empty()) return original(window);
      const AwaitedRanks awaited(begun.mapped());
      return original(window);
    }
    static inline decltype(&repaired) original;
  };
};

/// The ranks that the window's members have in MPI_COMM_WORLD, or negative numbers for those of another world.
std::vector<int> members_in_world(MpiWindow window);

/// An origin cannot know who holds the lock that it waits for. So its target watches them, while any request is queued.
void watch_holders(OscModule module);

}  // namespace sennit::plugin::open_mpi
