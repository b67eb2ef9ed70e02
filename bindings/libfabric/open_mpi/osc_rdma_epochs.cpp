// Makes the calls by which Open MPI 5's osc/rdma synchronizes notice a lost rank.
#include <atomic>
#include <mutex>
#include <set>

#include "bindings/libfabric/open_mpi/awaited_ranks.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

std::atomic<bool> has_lost_access = false;
std::mutex epochs_mutex;
/// Never destroyed: the program's exit handlers may still use its windows.
auto& lost_targets = *new std::set<int>;

/// Any member may hold the lock or the address of another. One whose rank is not known may be the lost one.
bool has_lost_target(MpiWindow window) {
  const std::vector<int> members = members_in_world(window);
  const std::lock_guard lock(epochs_mutex);
  return lost_targets.contains(-1) ||
         std::ranges::any_of(members, [](int rank) { return rank < 0 || lost_targets.contains(rank); });
}

/// The result of a call whose success would vouch for accesses. osc/rdma counts a failed one as done.
int checked(int error, MpiWindow window) {
  constexpr int kProcessFailed = 75;  // MPI_ERR_PROC_FAILED.
  return error == 0 && has_lost_access && has_lost_target(window) ? kProcessFailed : error;
}

template <class Call, class... Arguments>
struct Checked {
  static int repaired(Arguments... arguments, MpiWindow window) {
    return checked(original(arguments..., window), window);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Rget_accumulate has fetched by the time that it returns, and its request drops an error.
template <class... Arguments>
struct CheckedRequest {
  static int repaired(Arguments... arguments, MpiWindow window, void* request) {
    return checked(original(arguments..., window, request), window);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Win_start spins on its own memory until its targets have posted.
struct StartEpoch {
  static int repaired(MpiGroup group, int assertions, MpiWindow window) {
    const AwaitedRanks awaited(group);
    return original(group, assertions, window);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void note_lost_access(std::optional<int> rank) {
  const std::lock_guard lock(epochs_mutex);
  lost_targets.insert(rank.value_or(-1));
  has_lost_access = true;
}

void repair_epochs_of_osc_rdma(void** first) {
  constexpr std::size_t kSlots = 29;  // `ompi_osc_base_module_t`.
  const std::span table(first, kSlots);
  install_for<Checked<struct Fencing, int>>("ompi_osc_rdma_fence_atomic", table);
  install_for<Checked<struct Completing>>("ompi_osc_rdma_complete_atomic", table);
  install_for<Checked<struct Unlocking, int>>("ompi_osc_rdma_unlock_atomic", table);
  install_for<Checked<struct Unlocking>>("ompi_osc_rdma_unlock_all_atomic", table);
  install_for<Checked<struct Remote, int>>("ompi_osc_rdma_flush", table);
  install_for<Checked<struct Remote>>("ompi_osc_rdma_flush_all", table);
  install_for<Checked<struct Local, int>>("ompi_osc_rdma_flush_local", table);
  install_for<Checked<struct Local>>("ompi_osc_rdma_flush_local_all", table);
  install_for<CheckedRequest<const void*, int, void*, void*, int, void*, int, std::ptrdiff_t, int, void*, void*>>(
      "ompi_osc_rdma_rget_accumulate", table);
  install_for<StartEpoch>("ompi_osc_rdma_start_atomic", table);
  install_for<Epoch<struct Exposure>::Begin>("ompi_osc_rdma_post_atomic", table);
  install_for<Epoch<struct Exposure>::End>("ompi_osc_rdma_wait_atomic", table);
  call_mpi("opal_progress_register_lp", &AwaitedRanks::look);
}

}  // namespace sennit::plugin::open_mpi
