// Refuses the windows that Open MPI 4's osc/rdma gets wrong.
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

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

/// The component spreads its directory of ranks over the hosts by one formula, and reads it by another. They agree if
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

}  // namespace

void refuse_faulty_windows(void** component) {
  constexpr std::size_t kSelectSlot = 35;  // `osc_select` in `ompi_osc_base_component_t`.
  install<MakeWindow>(component[kSelectSlot]);
}

}  // namespace sennit::plugin::open_mpi
