// The bounce buffers through which an endpoint's larger payloads travel: the sender copies a payload in, and the
// receiver copies it out. All of the endpoint's peers map the pool, read-only.
//
// The invariant: a block returns to the pool only when its reader has passed the last frame that names it, or will
// provably never read again. A reader that is paused in mid-copy therefore finds the same bytes when it wakes, however
// late, and needs no check afterwards. The price is that a paused reader keeps its blocks. So a session may hold only
// as many blocks as it leaves free, and a session that gets none still sends through its ring.
//
// Writing to a block that another core has read means taking every cache line back from that core, which costs more
// than the receiver's whole copy. Open MPI and UCX pay that inside the send. Here it is paid ahead of time, by
// `prefetch_returned`, while the endpoint has nothing else to do. See journal/shm-large-payloads.md.
#pragma once

#include <array>
#include <cstdint>

#include "base/intrusive_list.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/segment.hpp"
#include "providers/shm/streaming.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

class BouncePool {
 public:
  class Lease;

  BouncePool();
  const FileDescriptor& file() const { return file_; }

  /// Takes a few cache lines of a returned block back from its last reader's core, so that the next write does not
  /// stall. Call it while idle.
  void prefetch_returned() {
    if (const Block* block = returned_.front(); block != nullptr && block->written != 0) prefetch_slice();
  }
  /// Tells the pool how many sessions share it. With more sessions than blocks, an all-to-all would touch every block
  /// and still send most payloads another way, so then only `kBlocksWhenCrowded` are lent at a time.
  void set_sessions(std::size_t sessions) { withheld_ = sessions > kBlocks ? kBlocks - kBlocksWhenCrowded : 0; }

 private:
  static constexpr std::size_t kBlocksWhenCrowded = 16;  // See journal/shm-memory.md.

  struct Block {
    ListHook<Block> hook;
    Lease* holder = nullptr;
    std::uint64_t last_frame = 0;  ///< The position in the holder's ring of the last frame that names this block.
    /// How many bytes at the block's start have been written through the cache, and so are worth prefetching.
    std::size_t written = 0;
    /// How many of the `written` bytes have been taken back into this core's cache since the block returned.
    std::size_t prefetched = 0;
  };
  using BlockList = IntrusiveList<Block, &Block::hook>;

  std::size_t offset_of(const Block& block) const {
    return static_cast<std::size_t>(&block - blocks_.data()) * kBlockBytes;
  }
  [[gnu::noinline]] void prefetch_slice();
  void reclaim_from_next_holder();

  FileDescriptor file_;
  Segment memory_;
  std::array<Block, kBlocks> blocks_;
  // The free blocks. The most recent goes out first, so that a quiet endpoint touches little of its pool.
  BlockList prefetched_;
  /// The free blocks that have yet to be prefetched, the latest to return first. Those that were never used are at its
  /// end.
  BlockList returned_;
  std::size_t free_count_ = kBlocks;
  std::size_t next_reclaimed_ = 0;
  std::size_t withheld_ = 0;  ///< How many of the free blocks must stay free.
};

/// The blocks that one session holds. Destroy it only once the session's reader will read no more.
class BouncePool::Lease {
 public:
  Lease(BouncePool& pool, const Side& reader) : pool_(pool), reader_(reader) {}
  Lease(const Lease&) = delete;
  ~Lease();

  /// Whether `place` can take a payload of up to `kBlockBytes`. It frees consumed blocks if it must.
  bool has_room() { return may_acquire() || make_room(); }
  /// Whether other sessions held every block when they last looked.
  bool shut_out() const { return empty() && !may_acquire(); }
  /// Copies a payload into the pool, for the frame at ring position `frame`, and returns its offset in the pool.
  std::size_t place(ConstBytes payload, std::uint64_t frame, Stores stores);
  /// Starts to take back from the reader the lines in which a payload of this size would be placed.
  [[gnu::noinline]] void prefetch_next(std::size_t size) const;
  /// Gives back to the pool the blocks whose frames the reader has consumed. It costs a cache miss if any is held.
  [[gnu::noinline]] void release_consumed();
  std::size_t held_bytes() const { return count_ * kBlockBytes; }
  bool empty() const { return count_ == 0; }

 private:
  /// The most blocks that one session may hold: enough to keep both sides copying at once
  /// (journal/shm-large-payloads.md).
  static constexpr std::size_t kMostHeld = 16;
  /// The most blocks that a session may hold if its reader has many senders, since each block that it touches adds to
  /// its resident memory.
  static constexpr std::size_t kMostHeldAtHighFanIn = 2;

  std::size_t most_held() const {
    return reader_.high_fan_in.load(std::memory_order_relaxed) ? kMostHeldAtHighFanIn : kMostHeld;
  }
  bool may_acquire() const { return count_ < most_held() && count_ + pool_.withheld_ < pool_.free_count_; }
  bool make_room();
  void acquire();
  void release_oldest();

  BouncePool& pool_;
  const Side& reader_;
  BlockList held_;
  std::size_t count_ = 0;
  std::size_t filled_ = 0;  ///< The bytes that are in use in the newest block of this lease.
};

}  // namespace sennit::shm
