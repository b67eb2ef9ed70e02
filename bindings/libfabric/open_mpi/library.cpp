#include "bindings/libfabric/open_mpi/library.hpp"

#include <link.h>
#include <algorithm>
#include <cstdint>
#include <span>

namespace sennit::plugin::open_mpi {
namespace {

Component* find_component(std::uintptr_t start, std::size_t size, const char* framework) {
  constexpr std::size_t kStep = alignof(Component);
  for (std::uintptr_t at = (start + kStep - 1) / kStep * kStep; at + sizeof(Component) <= start + size; at += kStep) {
    auto* const each = reinterpret_cast<Component*>(at);
    if (starts_with(each->framework, framework) && starts_with(each->name, "ofi") &&
        (starts_with(each->project, "ompi") || starts_with(each->project, "opal")))
      return each;
  }
  return nullptr;
}

}  // namespace

Component* calling_component(const char* framework) {
  struct Search {
    const char* framework;
    std::vector<void*> callers;
    Component* found = nullptr;
  } search{framework, callers()};
  const auto search_in = [](dl_phdr_info* object, std::size_t, void* context) {
    Search& wanted = *static_cast<Search*>(context);
    const std::span segments(object->dlpi_phdr, object->dlpi_phnum);
    const auto has_caller = [&](const auto& segment) {
      return segment.p_type == PT_LOAD && std::ranges::any_of(wanted.callers, [&](void* code) {
               return reinterpret_cast<std::uintptr_t>(code) - (object->dlpi_addr + segment.p_vaddr) < segment.p_memsz;
             });
    };
    if (std::ranges::none_of(segments, has_caller)) return 0;
    for (const auto& segment : segments) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
      wanted.found = find_component(object->dlpi_addr + segment.p_vaddr, segment.p_filesz, wanted.framework);
      if (wanted.found != nullptr) return 1;
    }
    return 0;
  };
  dl_iterate_phdr(search_in, &search);
  return search.found;
}

}  // namespace sennit::plugin::open_mpi
