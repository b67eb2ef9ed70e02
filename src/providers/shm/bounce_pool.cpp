#include "providers/shm/bounce_pool.hpp"

#include "providers/shm/write_prefetch.hpp"

namespace sennit::shm {

BouncePool::BouncePool() : memory_(Segment::create(kBouncePoolBytes, Access::read_only, file_)) {
  for (Block& block : blocks_) free_.push_back(block);
}

BouncePool::Lease::~Lease() {
  while (!empty()) return_oldest();
}

std::size_t BouncePool::Lease::place(ConstBytes payload, std::uint64_t frame) {
  if (empty() || filled_ + payload.size() > kBlockBytes) borrow();
  Block& block = *held_.back();
  block.last_frame = frame;
  const std::size_t offset = static_cast<std::size_t>(&block - bounce_pool_.blocks_.data()) * kBlockBytes + filled_;
  copy_with_prefetch(bounce_pool_.memory_.as<std::byte>() + offset, payload);
  filled_ += (payload.size() + kCacheLine - 1) / kCacheLine * kCacheLine;
  return offset;
}

void BouncePool::Lease::settle() {
  const std::uint64_t consumed = reader_.consumed.load(std::memory_order_acquire);
  while (!empty() && held_.front()->last_frame < consumed) return_oldest();
}

bool BouncePool::Lease::make_room() {
  settle();
  if (may_borrow() || count_ >= most_held()) return may_borrow();
  for (Block& block : bounce_pool_.blocks_) {
    if (block.holder != nullptr && &block == block.holder->held_.front()) block.holder->settle();
  }
  return may_borrow();
}

// The block that came back last goes out first, so a quiet endpoint touches little of its outbox.
void BouncePool::Lease::borrow() {
  settle();
  Block& block = *bounce_pool_.free_.pop_front();
  --bounce_pool_.free_count_;
  block.holder = this;
  held_.push_back(block);
  ++count_;
  filled_ = 0;
}

void BouncePool::Lease::return_oldest() {
  Block& block = *held_.pop_front();
  --count_;
  block.holder = nullptr;
  bounce_pool_.free_.push_front(block);
  ++bounce_pool_.free_count_;
}

}  // namespace sennit::shm
