// MPI_Comm_spawn, MPI_Comm_connect and their kin call PMIx_Connect. To answer that across hosts, the daemons of Open
// MPI 5's launcher destroy an element beyond the end of an array, and often die of it. A fence gives the processes each
// other's addresses too.
#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"

namespace sennit::plugin::open_mpi {

void connect_by_fences() {
  void *const caller = find_in_mpi("PMPI_Comm_spawn"), *const fence = find_in_mpi("PMIx_Fence");
  if (caller != nullptr && fence != nullptr) redirect_import(caller, "PMIx_Connect", fence);
}

}  // namespace sennit::plugin::open_mpi
