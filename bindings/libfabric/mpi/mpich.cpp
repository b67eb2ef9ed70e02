#include "bindings/libfabric/mpi/mpich.hpp"

#include "bindings/libfabric/mpi/client.hpp"

namespace sennit::plugin {

// Below this density MPICH gets data into a buffer of its own. It unpacks that only when the window is synchronized,
// although the request of an MPI_Rget has completed by then.
void configure_mpich() {
  auto* const start = function_of_mpi<int(int, int*)>("PMPI_T_init_thread");
  auto* const find = function_of_mpi<int(const char*, int*)>("PMPI_T_cvar_get_index");
  // Only MPICH's own ABI has MPIR_Dup_fn, and so this value of MPI_THREAD_MULTIPLE.
  if (start == nullptr || find == nullptr || find_in_mpi("MPIR_Dup_fn") == nullptr) return;
  constexpr int kThreadMultiple = 3, kDensity = 0;
  int index = 0, unused = 0;
  void* handle = nullptr;
  // There is no MPI_T_finalize: within MPI_Init it would free all of MPICH's variables.
  if (start(kThreadMultiple, &unused) != 0 || find("MPIR_CVAR_CH4_IOV_DENSITY_MIN", &index) != 0 ||
      function_of_mpi<int(int, void*, void**, int*)>("PMPI_T_cvar_handle_alloc")(index, nullptr, &handle, &unused) != 0)
    return;
  function_of_mpi<int(void*, const void*)>("PMPI_T_cvar_write")(handle, &kDensity);
  function_of_mpi<int(void**)>("PMPI_T_cvar_handle_free")(&handle);
}

}  // namespace sennit::plugin
