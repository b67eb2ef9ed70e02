#include "bindings/libfabric/mpi.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <span>

#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin {
namespace {

// Such as libmpi.so, libmpich.so and libmpi_cray.so, or one of Open MPI's components.
bool is_in_mpi(void* code) {
  Dl_info found{};
  if (dladdr(code, &found) == 0 || found.dli_fname == nullptr) return false;
  const std::string_view path = found.dli_fname, file = path.substr(path.rfind('/') + 1);
  return file.starts_with("libmpi") || file.starts_with("mca_");
}

}  // namespace

bool is_called_by_mpi() {
  std::array<void*, 32> callers{};
  return std::ranges::any_of(std::span(callers).first(backtrace(callers.data(), callers.size())), is_in_mpi);
}

// It unloads the components that it has not chosen.
bool open_mpi_is_client() {
  const auto is_component = [](dl_phdr_info* library, std::size_t, void*) -> int {
    return std::string_view(library->dlpi_name).ends_with("/mca_mtl_ofi.so");
  };
  return dl_iterate_phdr(is_component, nullptr) != 0;
}

// No exit handler runs: one would close the endpoints in good order, and peers must not take this for that.
void end_mpi_job(std::string_view loss) {
  std::fprintf(stderr, "%s: %.*s\n%s: an MPI job cannot go on past a lost message, so this rank exits.\n", kName,
               static_cast<int>(loss.size()), loss.data(), kName);
  std::fflush(stdout);
  std::_Exit(1);
}

}  // namespace sennit::plugin
