#include "providers/shm/outbox.hpp"

#include "providers/shm/handover.hpp"

namespace sennit::shm {

Outbox::Outbox() : memory_(Segment::create(kOutboxBytes, Access::read_only, file_)) {
  for (Block& block : blocks_) free_.push_back(block);
}

Outbox::Account::~Account() {
  while (!empty()) return_oldest();
}

std::size_t Outbox::Account::place(ConstBytes payload, std::uint64_t frame) {
  if (empty() || filled_ + payload.size() > kBlockBytes) borrow();
  Block& block = *held_.back();
  block.last_frame = frame;
  const std::size_t offset = static_cast<std::size_t>(&block - outbox_.blocks_.data()) * kBlockBytes + filled_;
  copy_claiming(outbox_.memory_.as<std::byte>() + offset, payload);
  filled_ += (payload.size() + kCacheLine - 1) / kCacheLine * kCacheLine;
  return offset;
}

void Outbox::Account::settle() {
  const std::uint64_t consumed = reader_.consumed.load(std::memory_order_acquire);
  while (!empty() && held_.front()->last_frame < consumed) return_oldest();
}

bool Outbox::Account::make_room() {
  settle();
  if (may_borrow() || count_ >= most_held()) return may_borrow();
  for (Block& block : outbox_.blocks_) {
    if (block.holder != nullptr && &block == block.holder->held_.front()) block.holder->settle();
  }
  return may_borrow();
}

// The block that came back last goes out first, so a quiet endpoint touches little of its outbox.
void Outbox::Account::borrow() {
  settle();
  Block& block = *outbox_.free_.pop_front();
  --outbox_.free_count_;
  block.holder = this;
  held_.push_back(block);
  ++count_;
  filled_ = 0;
}

void Outbox::Account::return_oldest() {
  Block& block = *held_.pop_front();
  --count_;
  block.holder = nullptr;
  outbox_.free_.push_front(block);
  ++outbox_.free_count_;
}

}  // namespace sennit::shm
