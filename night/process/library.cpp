#include "night/process/library.hpp"

#include <sys/mman.h>

#include <new>

#include "night/process/burn.hpp"

namespace sennit::night {

Library::~Library() { start_afresh(); }

void Library::start_afresh() {
  for (const Bytes mapping : std::exchange(mappings_, {})) munmap(mapping.data(), mapping.size());
  computing_.reset();
}

Bytes Library::allocate(std::size_t size_bytes) {
  void* memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return mappings_.emplace_back(static_cast<std::byte*>(memory), size_bytes);
}

std::size_t Library::allocated_bytes() const {
  std::size_t total = 0;
  for (const Bytes mapping : mappings_) total += mapping.size();
  return total;
}

void Library::advance(std::vector<Finished>& finished) {
  finished.clear();
  if (!computing_) return wait(finished);
  burn(computing_->first);
  finished.push_back({computing_->second, 0});
  computing_.reset();
}

}  // namespace sennit::night
