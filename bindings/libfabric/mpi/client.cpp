#include "bindings/libfabric/mpi/client.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <pthread.h>

#include <algorithm>
#include <cstdint>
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

}  // namespace

std::vector<std::string> libraries_of_mpi() {
  std::vector<std::string> paths;
  const auto add = [](dl_phdr_info* library, std::size_t, void* list) {
    if (is_of_mpi(library->dlpi_name)) static_cast<std::vector<std::string>*>(list)->emplace_back(library->dlpi_name);
    return 0;
  };
  dl_iterate_phdr(add, &paths);
  return paths;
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

std::vector<void*> callers() {
  std::vector<void*> found(32);
  found.resize(backtrace(found.data(), static_cast<int>(found.size())));
  return found;
}

__attribute__((no_sanitize("address", "thread"))) bool starts_with(const volatile char* memory, const char* text) {
  while (*text != 0 && *memory == *text) ++memory, ++text;
  return *text == 0;
}

bool has_mpich_linked_in() {
  if (!libraries_of_mpi().empty()) return false;
  const auto search_in = [](dl_phdr_info* program, std::size_t, void* found) {
    for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
      constexpr char kPrefix[] = "MPIR_CVAR_CH4_OFI_";
      if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) continue;
      const auto* const bytes = reinterpret_cast<const char*>(program->dlpi_addr + segment.p_vaddr);
      for (std::size_t at = 0; at + sizeof kPrefix <= segment.p_filesz; ++at)
        *static_cast<bool*>(found) |= starts_with(bytes + at, kPrefix);
    }
    return 1;  // The program comes first.
  };
  bool found = false;
  dl_iterate_phdr(search_in, &found);
  return found;
}

bool is_called_by_mpi() {
  if (std::ranges::any_of(callers(), is_in_mpi)) return true;
  return (libraries_of_mpi().empty() && is_on(kMpi)) || has_mpich_linked_in();
}

void ThreadStack::find() {
  void* lowest = nullptr;
  std::size_t size = 0;
  if (pthread_attr_t attributes; pthread_getattr_np(pthread_self(), &attributes) == 0) {
    pthread_attr_getstack(&attributes, &lowest, &size);
    pthread_attr_destroy(&attributes);
  }
  start = reinterpret_cast<std::uintptr_t>(lowest);
  end = std::max<std::uintptr_t>(start + size, 1);
}

bool is_in_call(void* code, std::initializer_list<std::string_view> calls) {
  Dl_info found{};
  const std::string_view name = dladdr(code, &found) != 0 && found.dli_sname != nullptr ? found.dli_sname : "";
  return std::ranges::any_of(calls, [&](std::string_view call) { return name.ends_with(call); });
}

bool is_called_by(std::initializer_list<std::string_view> calls) {
  return std::ranges::any_of(callers(), [&](void* code) { return is_in_call(code, calls); });
}

}  // namespace sennit::plugin
