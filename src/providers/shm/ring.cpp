#include "providers/shm/ring.hpp"

#include "providers/shm/segment.hpp"

namespace sennit::shm {

bool RingWriter::keeps_small_ring(std::size_t bytes) {
  const auto leaves_a_line = [&](std::uint64_t taken) { return taken + bytes < kSmallRingBytes; };
  if (!leaves_a_line(position() - known_consumed_)) look_at_reader();
  if (!leaves_a_line(thrifty_ ? 0 : cursor_.offset()) || !leaves_a_line(position() - known_consumed_)) {
    change_ring();
    holds_large_ring_ = true;
    return false;
  }
  return true;
}

void RingWriter::publish_in_small_ring(const FrameDraft& draft, std::size_t body_size) {
  const std::size_t bytes = frame_bytes(body_size);
  const RingCursor frame = cursor_;
  pass(body_size);
  for (std::size_t at = kCacheLine; at < bytes; at += kCacheLine) {
    const std::size_t offset = (frame.offset() + at) % kSmallRingBytes;
    std::memcpy(frame.ring() + offset, draft.bytes.data() + at, kCacheLine);
    inside_small_frame_[offset / kCacheLine] = true;
  }
  std::memcpy(frame.body(), draft.bytes.data() + kFrameWordBytes, kCacheLine - kFrameWordBytes);
  frame.word().store(frame.word_for(body_size), std::memory_order_release);
}

void RingWriter::change_ring() {
  RingCursor on_return = cursor_;
  on_return.pass(0);
  clear_if_stale(on_return);
  cursor_.word().store(cursor_.word_for(kChangeOfRing), std::memory_order_release);
  cursor_.change_ring();
}

void RingWriter::shrink() {
  if (!cursor_.in_small_ring()) {
    if (!all_read()) return;
    change_ring();
    left_large_ring_at_ = position();
  } else if (holds_large_ring_ && consumed_.load(std::memory_order_acquire) >= left_large_ring_at_) {
    free_pages(large_ring_);
    holds_large_ring_ = false;
  }
}

ConstBytes RingReader::unwrap(std::size_t size, Unwrapped& spare) const {
  if (frame_bytes(size) >= kSmallRingBytes) return {};
  const std::size_t before_end = kSmallRingBytes - cursor_.offset() - kFrameWordBytes;
  std::memcpy(spare.data(), cursor_.body(), before_end);
  std::memcpy(spare.data() + before_end, cursor_.ring(), size - before_end);
  return {spare.data(), size};
}

}  // namespace sennit::shm
