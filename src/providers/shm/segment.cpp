#include "providers/shm/segment.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <memory>

#include "sennit/status.hpp"

namespace sennit::shm {
namespace {

constexpr int kFixedSize = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

// A file that shrinks, or huge pages that run out, would raise SIGBUS in us.
bool cannot_fault(const FileDescriptor& file, std::size_t size) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  struct stat status{};
  struct statfs system{};
  return seals >= 0 && (seals & kFixedSize) == kFixedSize && fstat(file.get(), &status) == 0 &&
         static_cast<std::size_t>(status.st_size) == size && fstatfs(file.get(), &system) == 0 &&
         system.f_type == TMPFS_MAGIC;
}

}  // namespace

Segment Segment::create(std::size_t size, Access others, FileDescriptor& file) {
  // Even this counts as a file, and the kernel would answer with a deadly signal.
  if (rlimit most{}; getrlimit(RLIMIT_FSIZE, &most) == 0 && most.rlim_cur < size) {
    throw Error(Errc::out_of_resources, "cannot create shared memory: raise `ulimit -f`");
  }
  file = own_or_throw(
      FileDescriptor::not_inherited([] { return memfd_create("sennit", MFD_CLOEXEC | MFD_ALLOW_SEALING); }),
      "create shared memory");
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) throw_system_error("size shared memory");
  Segment segment(file, size, Access::read_write);
  const int seals = kFixedSize | (others == Access::read_only ? F_SEAL_FUTURE_WRITE : 0);
  if (fcntl(file.get(), F_ADD_SEALS, seals) != 0) throw_system_error("seal shared memory (it takes Linux 5.1)");
  return segment;
}

Segment Segment::map(const FileDescriptor& file, std::size_t size, Access access) {
  if (!cannot_fault(file, size)) throw Error(Errc::protocol_error, "a peer offered memory that is not safe to map");
  return {file, size, access};
}

Segment::Segment(const FileDescriptor& file, std::size_t size, Access access) : size_(size) {
  const int rights = PROT_READ | (access == Access::read_write ? PROT_WRITE : 0);
  const ForksHeldOff held_off;
  data_ = mmap(nullptr, size, rights, MAP_SHARED, file.get(), 0);
  if (data_ == MAP_FAILED) throw_system_error("map shared memory");
  madvise(data_, size, MADV_DONTFORK);
}

Segment::~Segment() {
  if (data_ != nullptr) munmap(data_, size_);
}

void free_pages(Bytes part) {
  const auto page = static_cast<std::size_t>(getpagesize());
  void* start = part.data();
  std::size_t size = part.size();
  if (std::align(page, page, start, size) != nullptr) madvise(start, size / page * page, MADV_REMOVE);
}

}  // namespace sennit::shm
