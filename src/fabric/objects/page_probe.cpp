#include "fabric/objects/page_probe.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <cstdint>
#include <fstream>
#include <optional>
#include <string>

#include "base/file_descriptor.hpp"
#include "base/memory_range.hpp"

namespace sennit::fabric {
namespace {

// Both futex operations touch one word and report a fault as EFAULT. The first adds zero to it atomically, and the
// second compares it. At worst they wake one waiter spuriously, which every user of a futex must tolerate.
bool is_page_accessible(std::uintptr_t page, bool for_writing) {
  std::uint32_t unused = 0;
  const long result = for_writing ? syscall(SYS_futex, &unused, FUTEX_WAKE_OP_PRIVATE, 0, 0L, page,
                                            FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, -1))
                                  : syscall(SYS_futex, page, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unused, 0);
  return result >= 0 || errno == EAGAIN;
}

/// Linux's `procmap_query`, which headers before 6.11 lack. It finds the mapping at an address if that has the rights.
struct MappingQuery {
  static constexpr std::uint64_t kReadable = 1, kWritable = 2;

  std::uint64_t size = sizeof(MappingQuery), rights = 0, address = 0;
  std::uint64_t found_begin = 0, found_end = 0;
  std::array<std::uint64_t, 8> unused{};
};

/// Whether mappings with the right cover the range, or nothing if the kernel takes no such question.
std::optional<bool> query_mappings(AddressRange range, bool for_writing) {
  const FileDescriptor maps(open("/proc/thread-self/maps", O_RDONLY | O_CLOEXEC));
  if (!maps) return std::nullopt;
  while (range.begin < range.end) {
    MappingQuery query{.rights = for_writing ? MappingQuery::kWritable : MappingQuery::kReadable,
                       .address = range.begin};
    if (ioctl(maps.get(), _IOWR('f', 17, MappingQuery), &query) != 0)
      return errno == ENOENT ? std::optional(false) : std::nullopt;
    range.begin = query.found_end;
  }
  return true;
}

/// The same, from the list of all mappings, which is sorted and has lines like "7f00-7f10 rw-p ...".
std::optional<bool> read_mappings(AddressRange range, bool for_writing) {
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    AddressRange mapping;
    const char* end = line.data() + line.size();
    const char* dash = std::from_chars(line.data(), end, mapping.begin, 16).ptr;
    const char* rights = std::from_chars(dash + 1, end, mapping.end, 16).ptr + 1;
    if (mapping.end <= range.begin) continue;
    if (mapping.begin > range.begin || rights[for_writing ? 1 : 0] == '-') return false;
    if (mapping.end >= range.end) return true;
    range.begin = mapping.end;
  }
  return std::nullopt;
}

}  // namespace

bool is_accessible(Bytes range, bool for_writing) {
  if (range.empty()) return true;
  static const auto page_size = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const auto start = reinterpret_cast<std::uintptr_t>(range.data());
  const std::uintptr_t first_page = start - start % page_size;
  const std::uintptr_t length = start - first_page + range.size();
#ifdef MADV_POPULATE_WRITE
  // One call for many pages. It also fails on kernels before 5.14, so a failure decides nothing.
  const int advice = for_writing ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  if (length > page_size && syscall(SYS_madvise, first_page, length, advice) == 0) return true;
#endif
  for (std::uintptr_t offset = 0; offset < length; offset += page_size) {
    if (!is_page_accessible(first_page + offset, for_writing)) return false;
  }
  return true;
}

bool is_mapped_for(Bytes range, bool for_writing) {
  // Up to here, to touch every page is quicker than to open a file in /proc. See journal/owned-regions.md.
  constexpr std::size_t kMostBytesTouched = 64 << 10;
  if (range.size() <= kMostBytesTouched) return is_accessible(range, for_writing);
  // The ends show a mapping that is longer than its file.
  if (!is_accessible(range.first(1), for_writing) || !is_accessible(range.last(1), for_writing)) return false;
  const auto start = reinterpret_cast<std::uintptr_t>(range.data());
  const AddressRange addresses{start, start + range.size()};
  if (const std::optional<bool> answer = query_mappings(addresses, for_writing)) return *answer;
  if (const std::optional<bool> answer = read_mappings(addresses, for_writing)) return *answer;
  return is_accessible(range, for_writing);
}

}  // namespace sennit::fabric
