// The repair of coll/basic, which serves intercommunicators under ULFM.
#include <new>
#include <numeric>
#include <vector>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// MPI_Scatter on an intercommunicator. Its root waits for the memory behind its requests, and crashes.
int scatter_between_groups(const void* data, int count, Datatype type, void* buffer, int room, Datatype buffer_type,
                           int root, void* group, void* module) try {
  constexpr int kRoot = -4;  // MPI_ROOT.
  int size = 0;
  if (root == kRoot) call_mpi("PMPI_Comm_remote_size", group, &size);
  std::vector<int> ones(size, 1), starts(size);
  std::iota(starts.begin(), starts.end(), 0);
  const auto scatter = [&](Datatype part) {
    return call_mpi("mca_coll_basic_scatterv_inter", data, ones.data(), starts.data(), part, buffer, room, buffer_type,
                    root, group, module);
  };
  if (root != kRoot) return scatter(type);
  Datatype part = nullptr;
  if (const int error = call_mpi("PMPI_Type_contiguous", count, type, &part)) return error;
  return with_datatype(part, scatter);
} catch (const std::bad_alloc&) {
  return kNoMemory;
}

}  // namespace

void repair_scatter_between_groups() {
  constexpr char kName[] = "mca_coll_basic_scatter_inter";
  redirect_import(find_in_mpi(kName), kName, reinterpret_cast<void*>(&scatter_between_groups));
}

}  // namespace sennit::plugin::open_mpi
