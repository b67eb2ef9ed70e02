#include "night/process/library.hpp"

#include <sys/mman.h>

#include <cstring>
#include <new>

#include "night/process/burn.hpp"

namespace sennit::night {

Library::~Library() {
  for (const Bytes mapping : mappings_) munmap(mapping.data(), mapping.size());
}

void Library::start_afresh() {
  mappings_in_use_ = 0;
  computing_.reset();
}

Bytes Library::allocate(std::size_t size_bytes) {
  // Clearing what an earlier attempt had is several times as fast as having the kernel map it anew.
  if (mappings_in_use_ < mappings_.size() && mappings_[mappings_in_use_].size() == size_bytes) {
    std::memset(mappings_[mappings_in_use_].data(), 0, size_bytes);
    return mappings_[mappings_in_use_++];
  }
  for (; mappings_.size() > mappings_in_use_; mappings_.pop_back())
    munmap(mappings_.back().data(), mappings_.back().size());
  void* memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  ++mappings_in_use_;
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
