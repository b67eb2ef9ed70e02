#include "bindings/libfabric/mpi.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>
#include <vector>

#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin {
namespace {

// Such as libmpi.so, libmpich.so and libmpi_cray.so, or one of Open MPI's components.
bool is_of_mpi(std::string_view path) {
  const std::string_view file = path.substr(path.rfind('/') + 1);
  return file.starts_with("libmpi") || file.starts_with("mca_");
}

bool is_in_mpi(void* code) {
  Dl_info found{};
  return dladdr(code, &found) != 0 && found.dli_fname != nullptr && is_of_mpi(found.dli_fname);
}

std::vector<std::string> libraries_of_mpi() {
  std::vector<std::string> paths;
  const auto add = [](dl_phdr_info* library, std::size_t, void* list) {
    if (is_of_mpi(library->dlpi_name)) static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
    return 0;
  };
  dl_iterate_phdr(add, &paths);
  return paths;
}

}  // namespace

bool is_called_by_mpi() {
  if (is_on(kMpi) && libraries_of_mpi().empty()) return true;
  std::array<void*, 32> callers{};
  return std::ranges::any_of(std::span(callers).first(backtrace(callers.data(), callers.size())), is_in_mpi);
}

// It unloads the components that it has not chosen.
bool open_mpi_is_client() {
  return std::ranges::any_of(libraries_of_mpi(), [](const auto& path) { return path.ends_with("/mca_mtl_ofi.so"); });
}

// The program's own scope comes first, since it may have copied a variable. Components are not in that scope.
void* find_in_mpi(const char* symbol) {
  if (void* const found = dlsym(RTLD_DEFAULT, symbol)) return found;
  for (const std::string& path : libraries_of_mpi()) {
    void* const library = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    void* const found = dlsym(library, symbol);
    dlclose(library);
    if (found != nullptr) return found;
  }
  return nullptr;
}

// No exit handler runs: one would close the endpoints in good order, and peers must not take this for that.
void end_mpi_job(std::string_view loss) {
  std::fprintf(stderr, "%s: %.*s\n%s: an MPI job cannot go on past a lost message, so this rank exits.\n", kName,
               static_cast<int>(loss.size()), loss.data(), kName);
  std::fflush(stdout);
  std::_Exit(1);
}

}  // namespace sennit::plugin
