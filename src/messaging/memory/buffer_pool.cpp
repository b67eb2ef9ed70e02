#include "messaging/memory/buffer_pool.hpp"

#include <new>

#include "base/assert.hpp"
#include "base/byte_order.hpp"

namespace sennit::messaging {

BufferPool::~BufferPool() {
  while (Block* block = blocks_.pop_front()) ::operator delete(block);
}

std::byte* BufferPool::take(std::size_t size) {
  SENNIT_ASSERT(size != 0 && size <= kLargest);
  const std::size_t index = class_of(size);
  return spare_[index] ? pop_spare(index) : make(class_size(index));
}

void BufferPool::give_back(std::byte* block, std::size_t size) {
  std::byte*& first = spare_[class_of(size)];
  store(block, first);
  first = block;
}

bool BufferPool::allocate(Buffer& buffer, std::size_t size) {
  if (size == 0) return true;
  std::byte* block = take(size);
  if (block) buffer = {.data = block, .size = size, .copy = true};
  return block != nullptr;
}

bool BufferPool::copy(Buffer& buffer, std::span<const ConstBytes> pieces, std::size_t size) {
  if (!allocate(buffer, size)) return false;
  std::byte* to = buffer.data;
  for (const ConstBytes& piece : pieces) {
    copy_bytes(to, piece);
    to += piece.size();
  }
  return true;
}

bool BufferPool::copy(Buffer& buffer, const std::byte* first, const Strides& strides) {
  if (!allocate(buffer, strides.size_bytes())) return false;
  strides.gather(first, 0, {buffer.data, buffer.size});
  return true;
}

bool BufferPool::refer(Buffer& buffer, const std::byte* first, const Strides& strides) {
  std::byte* block = prepare_staging() ? take(sizeof(StridedMemory)) : nullptr;
  if (block == nullptr) return false;
  buffer = Buffer::of(*new (block) StridedMemory{const_cast<std::byte*>(first), strides, staging()});
  return true;
}

bool BufferPool::prepare_staging() {
  if (!staging_) staging_.reset(new (std::nothrow) Staging);
  return staging_ != nullptr;
}

std::byte* BufferPool::pop_spare(std::size_t index) {
  std::byte* block = spare_[index];
  spare_[index] = load<std::byte*>(block);
  return block;
}

std::byte* BufferPool::make(std::size_t size) {
  for (std::size_t index = kClasses; index-- > 0 && held_bytes_ + size > limit_bytes_;) {
    while (spare_[index] && held_bytes_ + size > limit_bytes_) {
      Block* block = reinterpret_cast<Block*>(pop_spare(index)) - 1;
      blocks_.remove(*block);
      ::operator delete(block);
      held_bytes_ -= class_size(index);
    }
  }
  void* memory = ::operator new(sizeof(Block) + size, std::nothrow);
  if (memory == nullptr) return nullptr;
  Block* block = new (memory) Block;
  blocks_.push_back(*block);
  held_bytes_ += size;
  return reinterpret_cast<std::byte*>(block + 1);
}

}  // namespace sennit::messaging
