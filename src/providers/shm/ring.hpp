// A single-producer, single-consumer ring of frames. A frame starts on a cache line, with a word that holds its size
// and the lap of the ring. That word is stored last, and is the very word that the reader polls, as in FastForward and
// in Open MPI's fast boxes. So a small frame costs one cache miss, and a frame whose writer died halfway does not
// exist.
//
// The invariant is that the word at the reader's position shows the current lap only once its frame is complete.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/assert.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/write_prefetch.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

inline constexpr std::size_t kFrameWordBytes = sizeof(std::uint32_t);
inline constexpr std::size_t kMaxFrameBody = kMaxFrameBytes - kFrameWordBytes;

/// Private room for the frame that is being made. Whole lines of it are published, so a peer may see the end of
/// an earlier frame, as it may see all of the bounce pool.
struct FrameDraft {
  std::byte* body() { return bytes.data() + kFrameWordBytes; }

  alignas(kCacheLine) std::array<std::byte, kMaxFrameBytes> bytes{};
};

/// Where the next frame starts. Writer and reader each keep their own, so the other cannot lead them out of the ring.
class RingCursor {
 public:
  explicit RingCursor(Side& writer) : ring_(writer.ring.data()) {}

  std::uint64_t position() const { return position_; }
  std::size_t line() const { return offset_ / kCacheLine; }
  std::byte* body() const { return ring_ + offset_ + kFrameWordBytes; }
  std::atomic_ref<std::uint32_t> word() const {
    return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(ring_ + offset_));
  }
  std::uint32_t word_for(std::size_t body_size) const { return lap_ << 16 | static_cast<std::uint32_t>(body_size); }
  /// The size of the frame's body that `word` announces at this position, or 0 if the word is left from an earlier lap.
  std::size_t announced_by(std::uint32_t word) const { return word >> 16 == lap_ ? word & 0xffff : 0; }

  void pass(std::size_t body_size) {
    const std::size_t lines = (kFrameWordBytes + body_size + kCacheLine - 1) / kCacheLine;
    const std::size_t step = std::min(lines * kCacheLine, kRingBytes - offset_);
    position_ += step;
    offset_ += static_cast<std::uint32_t>(step);
    if (offset_ < kRingBytes) return;
    offset_ = 0;
    lap_ = (lap_ + 1) & 0xffff;
  }

 private:
  std::byte* ring_;
  std::uint64_t position_ = 0;
  std::uint32_t offset_ = 0;
  std::uint32_t lap_ = 0;
};

class RingWriter {
 public:
  RingWriter(Side& writer, const Side& reader) : cursor_(writer), consumed_(reader.consumed) {}

  /// Whether a frame of any size fits. It looks at the reader's cache line only when it must.
  bool has_room() {
    if (!fits()) look_at_reader();
    return fits();
  }
  void look_at_reader() { known_consumed_ = consumed_.load(std::memory_order_acquire); }
  std::uint64_t known_consumed() const { return known_consumed_; }
  /// Whether the reader has moved since it was last looked at.
  bool reader_moved() const { return consumed_.load(std::memory_order_relaxed) != known_consumed_; }
  bool all_read() const { return consumed_.load(std::memory_order_acquire) == position(); }

  std::uint64_t position() const { return cursor_.position(); }

  /// Starts to take the next frame's cache line back from the reader, which is polling it, while the reply is still
  /// being made.
  void expect_reply() {
    prefetch_for_write(cursor_.body());
    frames_unanswered_ = 0;
  }
  /// Copies a finished frame into the ring. It is drafted elsewhere, so that the line which the reader polls is written
  /// in one go and crosses once.
  void publish(const FrameDraft& draft, std::size_t body_size) {
    SENNIT_ASSERT(body_size != 0 && body_size <= kMaxFrameBody);
    const RingCursor frame = cursor_;
    cursor_.pass(body_size);
    std::byte* start = frame.body() - kFrameWordBytes;
    const bool streaming = ++frames_unanswered_ > kLongestReply;
    if (streaming) prefetch_next_lines();
    if (streaming || kFrameWordBytes + body_size > kCacheLine) prefetch_for_write(start + kPrefetchAhead);
    // Old bytes where the next frame will start could pass for its word.
    if (inside_frame_[cursor_.line()]) cursor_.word().store(0, std::memory_order_relaxed);
    inside_frame_[cursor_.line()] = false;
    for (std::size_t at = kCacheLine; at < kFrameWordBytes + body_size; at += kCacheLine) {
      prefetch_for_write(start + at + kPrefetchAhead);
      std::memcpy(start + at, draft.bytes.data() + at, kCacheLine);
      inside_frame_[frame.line() + at / kCacheLine] = true;
    }
    std::memcpy(frame.body(), draft.bytes.data() + kFrameWordBytes, kCacheLine - kFrameWordBytes);
    frame.word().store(frame.word_for(body_size), std::memory_order_release);
  }

 private:
  /// How many bytes ahead of a write the ring is prefetched: far enough to leave alone the lines that a waiting reader
  /// looks at.
  static constexpr std::size_t kPrefetchAhead = 8 * kCacheLine;
  /// The most frames that make a reply: a delivery ACK and a message. More than that with nothing in return count as a
  /// stream.
  static constexpr std::uint64_t kLongestReply = 2;
  static constexpr std::size_t kLinesTakenInStream = 4;

  // A reader that keeps up with a stream draws in the next lines, and each of our stores would then wait its turn for
  // one. Outside a stream they are better left with the reader, whose look beyond our frame then hits its cache.
  void prefetch_next_lines() const {
    for (std::size_t line = 0; line < kLinesTakenInStream; ++line)
      prefetch_for_write(cursor_.body() + line * kCacheLine);
  }
  bool fits() const { return position() - known_consumed_ <= kRingBytes - kMaxFrameBytes; }

  RingCursor cursor_;
  const std::atomic<std::uint64_t>& consumed_;
  std::uint64_t known_consumed_ = 0;
  std::uint64_t frames_unanswered_ = 0;  ///< How many frames we have written since something last came from the peer.
  /// For each cache line of the ring, whether it last held the middle of a frame, whose bytes could pass for a frame's
  /// word. Looking at the line itself would fetch it from the reader's cache.
  std::array<bool, (kRingBytes + kMaxFrameBytes) / kCacheLine> inside_frame_{};
};

class RingReader {
 public:
  RingReader(Side& writer, Side& reader) : cursor_(writer), consumed_(reader.consumed) {}

  /// The size of the next frame's body, or 0 if there is none yet. A size above `kMaxFrameBody` is malformed.
  std::size_t next_size() const { return cursor_.announced_by(cursor_.word().load(std::memory_order_acquire)); }
  const std::byte* body() const { return cursor_.body(); }

  /// Starts to fetch the rest of the frame.
  void prefetch(std::size_t body_size) const {
    const std::size_t end = kFrameWordBytes + body_size;
    for (std::size_t at = kCacheLine; at < end; at += kCacheLine) __builtin_prefetch(body() + at);
  }
  /// Moves past the current frame, which gives its room, and the bounce blocks that it named, back to the writer.
  void consume(std::size_t body_size) {
    cursor_.pass(body_size);
    consumed_.store(cursor_.position(), std::memory_order_release);
  }

 private:
  RingCursor cursor_;
  std::atomic<std::uint64_t>& consumed_;
};

}  // namespace sennit::shm
