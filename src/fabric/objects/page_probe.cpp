#include "fabric/objects/page_probe.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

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

}  // namespace sennit::fabric
