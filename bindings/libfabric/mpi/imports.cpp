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

/// The rights that the dynamic linker has left the page of this slot with.
int rights_of(std::uintptr_t slot, std::uintptr_t page_end) {
  struct Search {
    std::uintptr_t slot, page_end;
    int rights = PROT_READ;
    bool is_protected = false;
  } search{slot, page_end};
  const auto search_in = [](dl_phdr_info* library, std::size_t, void* context) {
    Search& page = *static_cast<Search*>(context);
    for (const auto& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
      const auto covers = [&](std::uintptr_t at) {
        return at - (library->dlpi_addr + segment.p_vaddr) < segment.p_memsz;
      };
      page.is_protected |= segment.p_type == PT_GNU_RELRO && covers(page.page_end - 1);
      if (segment.p_type != PT_LOAD || !covers(page.slot)) continue;
      if ((segment.p_flags & PF_W) != 0) page.rights |= PROT_WRITE;
      if ((segment.p_flags & PF_X) != 0) page.rights |= PROT_EXEC;
    }
    return 0;
  };
  dl_iterate_phdr(search_in, &search);
  return search.is_protected ? PROT_READ : search.rights;
}

bool overwrite(std::uintptr_t slot, std::uintptr_t value) {
  const auto size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const std::uintptr_t page = slot / size * size;
  const int rights = rights_of(slot, page + size);
  if (mprotect(reinterpret_cast<void*>(page), size, rights | PROT_WRITE) != 0) return false;
  *reinterpret_cast<std::uintptr_t*>(slot) = value;
  mprotect(reinterpret_cast<void*>(page), size, rights);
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
        redirected |= overwrite(library.l_addr + each.r_offset, reinterpret_cast<std::uintptr_t>(replacement));
    }
  }
  return redirected;
}

void redirect_exports(const void* function, void* replacement) {
  Dl_info found{};
  void *library = nullptr, *symbol = nullptr;
  if (function == replacement || dladdr1(function, &found, &library, RTLD_DL_LINKMAP) == 0) return;
  const std::uintptr_t value = reinterpret_cast<std::uintptr_t>(replacement) - static_cast<link_map*>(library)->l_addr;
  // Each search finds another of its names.
  while (dladdr1(function, &found, &symbol, RTLD_DL_SYMENT) != 0 && found.dli_saddr == function) {
    if (!overwrite(reinterpret_cast<std::uintptr_t>(&static_cast<Elf64_Sym*>(symbol)->st_value), value)) return;
  }
}

}  // namespace sennit::plugin
