#include "support/memory.hpp"

#include <sys/mman.h>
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

std::vector<std::byte> pattern(std::size_t size, std::uint64_t seed) {
  std::vector<std::byte> bytes(size);
  std::uint64_t state = seed;
  for (std::size_t at = 0; at < size; at += sizeof state) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    const std::uint64_t word = state ^ (state >> 32);
    std::memcpy(&bytes[at], &word, std::min(sizeof word, size - at));
  }
  return bytes;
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
