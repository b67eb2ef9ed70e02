#include "support/memory.hpp"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>

namespace sennit::test {
namespace {

std::byte* map(void* place, std::size_t size, int flags, int file) {
  void* mapped = mmap(place, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE | flags, file, 0);
  if (mapped == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map memory");
  return static_cast<std::byte*>(mapped);
}

}  // namespace

Buffer pattern(std::size_t size, std::uint64_t seed) {
  Buffer bytes(size);
  std::uint64_t state = seed;
  for (std::size_t at = 0; at < size; at += sizeof state) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    const std::uint64_t word = state ^ (state >> 32);
    std::memcpy(&bytes[at], &word, std::min(sizeof word, size - at));
  }
  return bytes;
}

ConstBytes stream_bytes(std::uint64_t position, std::size_t size) {
  constexpr std::size_t kPeriod = 65521;  // A prime, so that no packet, block or ring is a multiple of it.
  static const Buffer periodic = [] {
    Buffer bytes = pattern(kPeriod + kLongestStreamPiece, 1);
    for (std::size_t at = kPeriod; at < bytes.size(); ++at) bytes[at] = bytes[at - kPeriod];
    return bytes;
  }();
  return ConstBytes(periodic).subspan(position % kPeriod, std::min(size, kLongestStreamPiece));
}

std::ptrdiff_t heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<std::ptrdiff_t>(heap.uordblks + heap.hblkhd);
}

bool use_tiny_dev_shm(unsigned long flags) {
  return unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         mount("tiny", "/dev/shm", "tmpfs", flags, "size=4k") == 0;
}

Mapping::Mapping(std::size_t size) : bytes_(map(nullptr, size, MAP_ANONYMOUS, -1), size) {}

Mapping::Mapping(std::size_t size, std::size_t period) : Mapping(size) {
  const int file = memfd_create("vast", MFD_CLOEXEC);
  if (ftruncate(file, static_cast<off_t>(period)) != 0) throw std::system_error(errno, std::generic_category());
  for (std::size_t at = kVastEnd; at + period + kVastEnd <= size; at += period)
    map(&bytes_[at], period, MAP_FIXED, file);
  close(file);
}

Mapping Mapping::vast(std::size_t size) { return {size, kVastPeriod}; }

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace sennit::test
