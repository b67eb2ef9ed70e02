// A single-producer, single-consumer ring of frames. A frame starts on a cache line, with a word that holds its size
// and the lap of the ring. That word is stored last, and is the very word that the reader polls, as in FastForward and
// in Open MPI's fast boxes. So a small frame costs one cache miss, and a frame whose writer died halfway does not
// exist.
//
// Each direction of a session has a small ring, in the page of the control words, and a large one, which takes memory
// only while it is needed. The stream is in one of them at a time, and a word in place of a frame moves it to the
// other.
//
// The invariant, for each ring, is that the word at the reader's position shows the current lap only once its frame is
// complete. The small ring always has a line free for the word that leaves it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <utility>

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

/// What a frame's word announces in place of a size, to say that the stream goes on in the other ring.
inline constexpr std::size_t kChangeOfRing = 0xffff;

/// The room that a frame takes, in whole cache lines.
constexpr std::size_t frame_bytes(std::size_t body_size) {
  return (kFrameWordBytes + body_size + kCacheLine - 1) / kCacheLine * kCacheLine;
}

/// Where the next frame starts. Writer and reader each keep their own, so the other cannot lead them out of the rings.
class RingCursor {
 public:
  RingCursor(SessionMemory& memory, std::size_t writer)
      : ring_{memory.sides[writer].small_ring.data(), kSmallRingBytes},
        other_{memory.large_rings[writer].data(), kLargeRingBytes} {}

  std::uint64_t position() const { return position_; }
  bool in_small_ring() const { return ring_.size == kSmallRingBytes; }
  std::byte* ring() const { return ring_.start; }
  std::size_t offset() const { return ring_.offset; }
  std::size_t line() const { return offset() / kCacheLine; }
  std::byte* body() const { return ring() + offset() + kFrameWordBytes; }
  std::atomic_ref<std::uint32_t> word() const {
    return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(ring() + offset()));
  }
  std::uint32_t word_for(std::size_t body_size) const {
    return ring_.lap << 16 | static_cast<std::uint32_t>(body_size);
  }
  /// The size of the frame's body that `word` announces at this position, or 0 if the word is left from an earlier lap.
  std::size_t announced_by(std::uint32_t word) const { return word >> 16 == ring_.lap ? word & 0xffff : 0; }

  void pass(std::size_t body_size) {
    const std::size_t step = frame_bytes(body_size);
    position_ += step;
    ring_.offset += static_cast<std::uint32_t>(step);
    if (ring_.offset < ring_.size) return;
    ring_.offset -= ring_.size;
    if (!in_small_ring()) position_ -= std::exchange(ring_.offset, 0);  // The slack does not count.
    ring_.lap = (ring_.lap + 1) & 0xffff;
  }
  /// Passes a `kChangeOfRing`, and goes on where the other ring was left.
  void change_ring() {
    pass(0);
    std::swap(ring_, other_);
  }

 private:
  struct Ring {
    std::byte* start;
    std::uint32_t size;
    std::uint32_t offset = 0;
    std::uint32_t lap = 0;
  };

  std::uint64_t position_ = 0;
  Ring ring_, other_;
};

class RingWriter {
 public:
  /// `writer` and `reader` are the indices of the two sides. While `thrifty` is false, the stream moves to the large
  /// ring after one lap of the small one, whether it needs the room or not.
  RingWriter(SessionMemory& memory, std::size_t writer, std::size_t reader, const bool& thrifty)
      : cursor_(memory, writer),
        consumed_(memory.sides[reader].consumed),
        large_ring_(memory.large_rings[writer]),
        thrifty_(thrifty) {}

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
  /// Whether more is unread than a move to the small ring, which nobody waits for.
  bool records_unread() const { return position() != left_large_ring_at_ && !all_read(); }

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
    if (cursor_.in_small_ring() && keeps_small_ring(frame_bytes(body_size)))
      return publish_in_small_ring(draft, body_size);
    const RingCursor frame = cursor_;
    pass(body_size);
    std::byte* start = frame.body() - kFrameWordBytes;
    prefetch_for_write(start + kPrefetchAhead);
    for (std::size_t at = kCacheLine; at < kFrameWordBytes + body_size; at += kCacheLine) {
      prefetch_for_write(start + at + kPrefetchAhead);
      std::memcpy(start + at, draft.bytes.data() + at, kCacheLine);
      inside_frame_[frame.line() + at / kCacheLine] = true;
    }
    std::memcpy(frame.body(), draft.bytes.data() + kFrameWordBytes, kCacheLine - kFrameWordBytes);
    frame.word().store(frame.word_for(body_size), std::memory_order_release);
  }
  /// Publishes a frame of one cache line, whose body `fill(body)` writes in place, by a few stores in a row.
  template <class Fill>
  void publish_line(std::size_t body_size, Fill fill) {
    SENNIT_ASSERT(body_size != 0 && frame_bytes(body_size) == kCacheLine);
    if (cursor_.in_small_ring()) keeps_small_ring(kCacheLine);
    std::byte* body = cursor_.body();
    const auto word = cursor_.word();
    const std::uint32_t announcement = cursor_.word_for(body_size);
    pass(kCacheLine - kFrameWordBytes);
    fill(body);
    word.store(announcement, std::memory_order_release);
  }
  /// Publishes a longer frame with no draft, or returns false if the stream is in the small ring. `fill(body)` writes
  /// the first `kHeadBytes` of its body, and `rest` follows them.
  template <std::size_t kHeadBytes, class Fill>
  bool publish_long(ConstBytes rest, Fill fill) {
    constexpr std::size_t kInFirstLine = kCacheLine - kFrameWordBytes - kHeadBytes;
    SENNIT_ASSERT(rest.size() > kInFirstLine && kHeadBytes + rest.size() <= kMaxFrameBody);
    const std::size_t body_size = kHeadBytes + rest.size(), lines = frame_bytes(body_size) / kCacheLine;
    if (cursor_.in_small_ring()) return false;
    std::byte* body = cursor_.body();
    const auto word = cursor_.word();
    const std::uint32_t announcement = cursor_.word_for(body_size);
    const std::size_t line = cursor_.line();
    std::memcpy(body + kHeadBytes + kInFirstLine, rest.data() + kInFirstLine, rest.size() - kInFirstLine);
    pass(body_size);
    fill(body);
    std::memcpy(body + kHeadBytes, rest.data(), kInFirstLine);
    word.store(announcement, std::memory_order_release);
    for (std::size_t at = 1; at < lines; ++at) {
      inside_frame_[line + at] = true;
      prefetch_for_write(body + at * kCacheLine + kPrefetchAhead);
    }
    return true;
  }

  bool holds_large_ring() const { return holds_large_ring_; }
  /// Takes one step towards giving the large ring's pages back. If all is read, the first call moves the stream to the
  /// small ring, of which the reader must be notified. A later one frees the pages, unless the stream has returned.
  void shrink();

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
  bool fits() const { return position() - known_consumed_ <= kLargeRingBytes - kMaxFrameBytes; }
  /// Moves the cursor past a frame that is about to be written.
  void pass(std::size_t body_size) {
    cursor_.pass(body_size);
    if (++frames_unanswered_ > kLongestReply && !cursor_.in_small_ring()) {
      prefetch_next_lines();
      prefetch_for_write(cursor_.body() + kPrefetchAhead);
    }
    clear_if_stale(cursor_);
  }
  /// Old bytes where the next frame will start could pass for its word.
  void clear_if_stale(const RingCursor& next) {
    bool& stale = next.in_small_ring() ? inside_small_frame_[next.line()] : inside_frame_[next.line()];
    if (stale) [[unlikely]] {
      next.word().store(0, std::memory_order_relaxed);
      stale = false;
    }
  }
  /// Whether a frame of so many bytes goes into the small ring. If not, it moves the stream to the large one.
  [[gnu::noinline]] bool keeps_small_ring(std::size_t bytes);
  [[gnu::noinline]] void publish_in_small_ring(const FrameDraft& draft, std::size_t body_size);
  void change_ring();

  RingCursor cursor_;
  const std::atomic<std::uint64_t>& consumed_;
  std::uint64_t known_consumed_ = 0;
  std::uint64_t frames_unanswered_ = 0;  ///< How many frames we have written since something last came from the peer.
  /// For each cache line of the large ring, whether it last held the middle of a frame, whose bytes could pass for a
  /// frame's word. Looking at the line itself would fetch it from the reader's cache.
  std::array<bool, sizeof(LargeRing) / kCacheLine> inside_frame_{};
  std::array<bool, kSmallRingBytes / kCacheLine> inside_small_frame_{};  ///< The same for the small ring.
  LargeRing& large_ring_;
  const bool& thrifty_;
  bool holds_large_ring_ = false;
  std::uint64_t left_large_ring_at_ = 0;  ///< The position from which the reader no longer looks at the large ring.
};

class RingReader {
 public:
  /// Private room for a frame that wraps, with a line of slack as in the rings.
  using Unwrapped = std::array<std::byte, kSmallRingBytes + kCacheLine>;

  RingReader(SessionMemory& memory, std::size_t writer, std::size_t reader)
      : cursor_(memory, writer), consumed_(memory.sides[reader].consumed) {}

  /// The size of the next frame's body, or `kChangeOfRing`, or 0 if there is nothing yet.
  std::size_t next_size() const { return cursor_.announced_by(cursor_.word().load(std::memory_order_acquire)); }
  /// The start of the next frame's body, which is whole up to the end of its cache line.
  const std::byte* first_line() const { return cursor_.body(); }
  /// The next frame's body, which is copied to `spare` if it wraps. It is empty if no frame here can have that size.
  ConstBytes body(std::size_t size, Unwrapped& spare) const {
    const std::size_t end = kFrameWordBytes + size;
    if (size > kMaxFrameBody) return {};
    if (cursor_.in_small_ring() && cursor_.offset() + end > kSmallRingBytes) return unwrap(size, spare);
    for (std::size_t at = kCacheLine; at < end; at += kCacheLine) __builtin_prefetch(cursor_.body() + at);
    return {cursor_.body(), size};
  }

  /// Follows a `kChangeOfRing`. One that leads to the large ring has the position that the writer noted for the frame
  /// behind it, so it is consumed only with that frame.
  void change_ring() {
    cursor_.change_ring();
    if (cursor_.in_small_ring()) consumed_.store(cursor_.position(), std::memory_order_release);
  }
  /// Moves past the current frame, which gives its room, and the bounce blocks that it named, back to the writer.
  void consume(std::size_t body_size) {
    pass(body_size);
    consume_passed();
  }
  /// The same in two steps, so that many frames can share the second.
  void pass(std::size_t body_size) { cursor_.pass(body_size); }
  void consume_passed() { consumed_.store(cursor_.position(), std::memory_order_release); }

 private:
  [[gnu::noinline]] ConstBytes unwrap(std::size_t size, Unwrapped& spare) const;

  RingCursor cursor_;
  std::atomic<std::uint64_t>& consumed_;
};

}  // namespace sennit::shm
