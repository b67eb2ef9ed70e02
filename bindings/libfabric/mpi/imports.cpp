#include "bindings/libfabric/mpi/imports.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <span>

namespace sennit::plugin {
namespace {

std::uintptr_t dynamic_entry(const link_map& library, std::int64_t tag) {
  for (const auto* entry = library.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

// Most dynamic linkers have added the library's address already.
template <class T>
const T* table(const link_map& library, std::int64_t tag) {
  const std::uintptr_t at = dynamic_entry(library, tag);
  return reinterpret_cast<const T*>(at < library.l_addr ? library.l_addr + at : at);
}

/// Whether the dynamic linker has made the page read-only after it filled it.
bool is_protected(std::uintptr_t page_end) {
  const auto covers = [](dl_phdr_info* library, std::size_t, void* context) {
    const std::uintptr_t last = *static_cast<std::uintptr_t*>(context) - 1;
    for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
      if (segment.p_type == PT_GNU_RELRO && last - (library->dlpi_addr + segment.p_vaddr) < segment.p_memsz) return 1;
    }
    return 0;
  };
  return dl_iterate_phdr(covers, &page_end) != 0;
}

bool overwrite(std::uintptr_t slot, void* value) {
  const auto size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const std::uintptr_t page = slot / size * size;
  if (mprotect(reinterpret_cast<void*>(page), size, PROT_READ | PROT_WRITE) != 0) return false;
  *reinterpret_cast<void**>(slot) = value;
  if (is_protected(page + size)) mprotect(reinterpret_cast<void*>(page), size, PROT_READ);
  return true;
}

}  // namespace

bool redirect_import(const void* code, std::string_view name, void* replacement) {
  Dl_info unused{};
  void* found = nullptr;
  if (dladdr1(code, &unused, &found, RTLD_DL_LINKMAP) == 0) return false;
  const auto& library = *static_cast<const link_map*>(found);
  const auto* const symbols = table<Elf64_Sym>(library, DT_SYMTAB);
  const char* const names = table<char>(library, DT_STRTAB);
  bool redirected = false;
  for (const auto& [start, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)}) {
    for (const Elf64_Rela& each :
         std::span(table<Elf64_Rela>(library, start), dynamic_entry(library, size) / sizeof(Elf64_Rela))) {
      if (names + symbols[ELF64_R_SYM(each.r_info)].st_name == name)
        redirected |= overwrite(library.l_addr + each.r_offset, replacement);
    }
  }
  return redirected;
}

}  // namespace sennit::plugin
