// Wraps the call by which osc/rdma makes a window.
#include <cstdlib>
#include <mutex>

#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr std::size_t kSelectSlot = 35;  // `osc_select` in `ompi_osc_base_component_t`.

/// It is collective, and returns 0 if a call fails.
int count_hosts(void* group) {
  constexpr int kSharedMemory = 0;  // MPI_COMM_TYPE_SHARED.
  void* host = nullptr;
  if (function_of_mpi<int(void*, int, int, void*, void**)>("PMPI_Comm_split_type")(
          group, kSharedMemory, 0, find_in_mpi("ompi_mpi_info_null"), &host) != 0)
    return 0;
  int place = 0, hosts = 0;
  mpi().PMPI_Comm_rank(host, &place);
  function_of_mpi<int(void**)>("PMPI_Comm_free")(&host);
  const int is_first = place == 0 ? 1 : 0;
  const int error = function_of_mpi<int(const void*, void*, int, void*, void*, void*)>("PMPI_Allreduce")(
      &is_first, &hosts, 1, find_in_mpi("ompi_mpi_int"), find_in_mpi("ompi_mpi_op_sum"), group);
  return error == 0 ? hosts : 0;
}

/// Version 4 spreads its directory of ranks over the hosts by one formula, and reads it by another. They agree if
/// the number of hosts divides that of the ranks.
struct MakeWindow {
  static int repaired(void* window, void** base, std::size_t size, int unit, void* group, void* info, int flavor,
                      int* model) {
    constexpr int kDynamic = 3;  // MPI_WIN_FLAVOR_DYNAMIC.
    int ranks = 0;
    mpi().PMPI_Comm_size(group, &ranks);
    const int hosts = count_hosts(group);
    if (hosts == 0 || ranks % hosts != 0)
      return refuse_call(
          "in this Open MPI, osc/rdma would put data into the wrong rank's window, since the number of hosts does not "
          "divide that of the ranks. Use --mca osc pt2pt.");
    if (flavor == kDynamic && hosts > 1)
      return refuse_call("in this Open MPI, osc/rdma would hang on a dynamic window. Use --mca osc pt2pt.");
    return original(window, base, size, unit, group, info, flavor, model);
  }
  static inline decltype(&repaired) original;
};

/// Version 5 gives btl/ofi a peer only at its first use, but a detour needs a relay that knows both of its ends.
struct MakeWindowWithAllPeers {
  static int repaired(void* window, void** base, std::size_t size, int unit, void* group, void* info, int flavor,
                      int* model) {
    static std::once_flag added;
    std::call_once(added, [] {
      constexpr std::size_t kAddSlot = 1;  // `bml_add_proc` in `mca_bml_base_module_t`.
      const auto* const table = static_cast<int (*const*)(void*)>(find_in_mpi("mca_bml"));
      auto* const list = function_of_mpi<void**(std::size_t*)>("ompi_proc_world");
      if (table == nullptr || table[kAddSlot] == nullptr || list == nullptr) return;
      std::size_t count = 0;
      void** const processes = list(&count);
      for (void* const process : std::span(processes, count)) table[kAddSlot](process);
      std::free(static_cast<void*>(processes));
    });
    return original(window, base, size, unit, group, info, flavor, model);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void add_peers_for_windows(void** component) { install<MakeWindowWithAllPeers>(component[kSelectSlot]); }

void refuse_faulty_windows(void** component) { install<MakeWindow>(component[kSelectSlot]); }

}  // namespace sennit::plugin::open_mpi
