#include "providers/shm/bounce_pool.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "providers/shm/write_prefetch.hpp"

namespace sennit::shm {
namespace {

// As many lines as a core can have on their way at once. More would delay the next look at the rings.
constexpr std::size_t kPrefetchBytes = 16 * kCacheLine;

}  // namespace

BouncePool::BouncePool() : memory_(Segment::create(kBouncePoolBytes, Access::read_only, file_)) {
  for (Block& block : blocks_) returned_.push_back(block);
}

void BouncePool::prefetch_slice() {
  SENNIT_ASSERT(returned_.front()->holder == nullptr);
  Block& block = *returned_.front();
  const std::byte* start = memory_.as<std::byte>() + offset_of(block);
  const std::size_t end = std::min(block.prefetched + kPrefetchBytes, block.written);
  for (; block.prefetched < end; block.prefetched += kCacheLine) prefetch_for_write(start + block.prefetched);
  if (end < block.written) return;
  block.written = block.prefetched = 0;
  prefetched_.push_front(*returned_.pop_front());
}

// Each look at a reader is a cache miss, for it too, and a session that finds no block asks again for every frame.
void BouncePool::reclaim_from_next_holder() {
  for (std::size_t tried = 0; tried < kBlocks; ++tried) {
    const Block& block = blocks_[next_reclaimed_++ % kBlocks];
    if (block.holder != nullptr) return block.holder->release_consumed();
  }
}

BouncePool::Lease::~Lease() {
  while (!empty()) release_oldest();
}

std::size_t BouncePool::Lease::place(ConstBytes payload, std::uint64_t frame, Stores stores) {
  SENNIT_ASSERT(payload.size() <= kBlockBytes);
  if (empty() || filled_ + payload.size() > kBlockBytes) acquire();
  Block& block = *held_.back();
  block.last_frame = frame;
  const std::size_t offset = pool_.offset_of(block) + filled_;
  std::byte* to = pool_.memory_.as<std::byte>() + offset;
  if (stores == Stores::streaming) {
    copy_streaming(to, payload);
  } else if (filled_ < block.written) {
    copy_with_prefetch(to, payload);
  } else {
    std::memcpy(to, payload.data(), payload.size());
  }
  filled_ += (payload.size() + kCacheLine - 1) / kCacheLine * kCacheLine;
  if (stores == Stores::cached) block.written = std::max(block.written, filled_);
  return offset;
}

void BouncePool::Lease::prefetch_next(std::size_t size) const {
  if (empty() || filled_ + size > kBlockBytes) return;
  const std::byte* next = pool_.memory_.as<std::byte>() + pool_.offset_of(*held_.back()) + filled_;
  for (std::size_t at = 0; at < std::min(size, kPrefetchBytes); at += kCacheLine) prefetch_for_write(next + at);
}

void BouncePool::Lease::release_consumed() {
  if (empty()) return;
  const std::uint64_t consumed = reader_.consumed.load(std::memory_order_acquire);
  while (!empty() && held_.front()->last_frame < consumed) release_oldest();
}

bool BouncePool::Lease::make_room() {
  release_consumed();
  if (may_acquire() || count_ >= most_held()) return may_acquire();
  pool_.reclaim_from_next_holder();
  return may_acquire();
}

void BouncePool::Lease::acquire() {
  SENNIT_ASSERT(pool_.free_count_ != 0);
  const bool prefetched = !pool_.prefetched_.empty();
  Block& block = *(prefetched ? pool_.prefetched_ : pool_.returned_).pop_front();
  // Only now, or a session would use the same block again before there has been time to prefetch it.
  if (!prefetched) release_consumed();
  --pool_.free_count_;
  block.holder = this;
  held_.push_back(block);
  ++count_;
  filled_ = 0;
}

void BouncePool::Lease::release_oldest() {
  SENNIT_ASSERT(count_ != 0 && held_.front()->holder == this);
  Block& block = *held_.pop_front();
  --count_;
  block.holder = nullptr;
  block.prefetched = 0;
  pool_.returned_.push_front(block);
  ++pool_.free_count_;
}

}  // namespace sennit::shm
