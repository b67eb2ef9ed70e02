// MPI_Finalize polls while it waits for the launcher's barrier, and MPI_Finalized is true by then.
#include "bindings/libfabric/errors.hpp"
#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"

namespace sennit::plugin::open_mpi {
namespace {

int look_for_finalizing() try {
  constexpr unsigned kPollsPerLook = 256;  // They take a fifth of a second there, and most barriers are over sooner.
  constinit thread_local unsigned polls = 0, polls_in_finalize = 0;
  static auto* const ask = function_of_mpi<int(int*)>("PMPI_Finalized");
  if (int is_finalizing = 0; ++polls % kPollsPerLook != 0 || ask(&is_finalizing) != 0 || is_finalizing == 0) return 0;
  if (++polls_in_finalize == 2) OpenEndpoints::of_process().show_finalizing();
  return 0;
} catch (...) {
  return refuse_for_exception(), 0;
}

}  // namespace

void show_long_finalizing() {
  auto* const add_poller = function_of_mpi<int(int (*)())>("opal_progress_register_lp");
  if (add_poller != nullptr && find_in_mpi("PMPI_Finalized") != nullptr) add_poller(&look_for_finalizing);
}

}  // namespace sennit::plugin::open_mpi
