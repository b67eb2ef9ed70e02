#include "job/collectives/scratch.hpp"

#include <bit>

#include "base/assert.hpp"
#include "base/try_allocating.hpp"

namespace sennit::collectives {

ScratchPool::Block ScratchPool::take(std::size_t size_bytes) {
  if (size_bytes <= kLargestKeptBytes) {
    size_bytes = std::bit_ceil(std::max(size_bytes, kLeastBlockBytes));
    if (std::vector<Block>& kept = kept_[std::countr_zero(size_bytes)]; !kept.empty()) {
      Block block = std::move(kept.back());
      kept.pop_back();
      SENNIT_ASSERT(block.capacity == size_bytes && size_bytes <= kept_bytes_);
      kept_bytes_ -= size_bytes;
      return block;
    }
  }
  return {{static_cast<std::byte*>(::operator new(size_bytes, kAlignment)), {}}, size_bytes};
}

void ScratchPool::give_back(Block block) noexcept {
  const std::size_t capacity = block.capacity;
  if (!block.bytes || capacity > kLargestKeptBytes || kept_bytes_ + capacity > kMostKeptBytes) return;
  if (try_allocating([&] { kept_[std::countr_zero(capacity)].push_back(std::move(block)); })) kept_bytes_ += capacity;
}

}  // namespace sennit::collectives
