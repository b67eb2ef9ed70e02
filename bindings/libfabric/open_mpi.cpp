#include "bindings/libfabric/open_mpi.hpp"

#include <link.h>

#include <string_view>

namespace sennit::plugin {

// It unloads the components that it has not chosen.
bool open_mpi_is_client() {
  const auto is_component = [](dl_phdr_info* library, std::size_t, void*) -> int {
    return std::string_view(library->dlpi_name).ends_with("/mca_mtl_ofi.so");
  };
  return dl_iterate_phdr(is_component, nullptr) != 0;
}

}  // namespace sennit::plugin
