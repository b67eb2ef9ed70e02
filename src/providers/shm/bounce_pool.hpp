// The blocks through which an endpoint's larger payloads travel. All of its peers map them, read-only.
//
// A block comes back only when its reader has passed the last frame that names it, or will provably never read again.
// So a reader that is paused in mid-copy finds the same bytes when it wakes, however late, and needs no check
// afterwards. The price is that a paused reader keeps its blocks; a session may therefore hold only as many as it
// leaves free, and one that gets none still moves through its ring.
#pragma once

#include <array>
#include <cstdint>

#include "base/intrusive_list.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/segment.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

class BouncePool {
 public:
  class Lease;

  BouncePool();
  const FileDescriptor& file() const { return file_; }

 private:
  struct Block {
    ListHook<Block> hook;
    Lease* holder = nullptr;
    std::uint64_t last_frame = 0;  ///< The position in the holder's ring of the last frame that names this block.
  };
  using BlockList = IntrusiveList<Block, &Block::hook>;

  FileDescriptor file_;
  Segment memory_;
  std::array<Block, kBlocks> blocks_;
  BlockList free_;
  std::size_t free_count_ = kBlocks;
};

/// What one session has borrowed. Destroy it only once the session's reader will read no more.
class BouncePool::Lease {
 public:
  Lease(BouncePool& bounce_pool, const Side& reader) : bounce_pool_(bounce_pool), reader_(reader) {}
  Lease(const Lease&) = delete;
  ~Lease();

  /// Whether `place` can take up to `kBlockBytes`.
  bool has_room() { return may_borrow() || make_room(); }
  /// Copies a payload for the frame at this position, and returns its offset in the outbox.
  std::size_t place(ConstBytes payload, std::uint64_t frame);
  /// Gives back what the reader has passed.
  void settle();
  bool empty() const { return count_ == 0; }

 private:
  /// Enough to keep both sides copying at once (journal/shm-large-payloads.md).
  static constexpr std::size_t kMostHeld = 16;
  /// Every block that a reader has touched stays resident in it, and in a crowd other senders keep it busy.
  static constexpr std::size_t kMostHeldAtHighFanIn = 2;

  std::size_t most_held() const {
    return reader_.high_fan_in.load(std::memory_order_relaxed) ? kMostHeldAtHighFanIn : kMostHeld;
  }
  bool may_borrow() const { return count_ < most_held() && count_ < bounce_pool_.free_count_; }
  bool make_room();
  void borrow();
  void return_oldest();

  BouncePool& bounce_pool_;
  const Side& reader_;
  BlockList held_;
  std::size_t count_ = 0;
  std::size_t filled_ = 0;  ///< Of the newest block.
};

}  // namespace sennit::shm
