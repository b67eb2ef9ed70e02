#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/assert.hpp"
#include "base/huge_page_allocator.hpp"
#include "base/prefetch.hpp"
#include "base/try_allocating.hpp"

namespace sennit::messaging {

/// The most objects in a slab. An id is the object's slot, plus this many for each time that the slot was given back.
inline constexpr std::uint32_t kSlots = 1 << 24;
constexpr std::uint32_t slot_of(std::uint32_t id) { return id % kSlots; }

/// A pool of objects that never move, and that a peer can name by their member `id`. It never throws.
/// The member `lent` is the slab's too. Otherwise an object comes back as it was returned.
template <class T>
class Slab {
 public:
  /// Lends an object, or returns null if memory or slots have run out.
  T* take() {
    T* object = nullptr;
    if (free_count_ != 0) {
      object = free_[--free_count_];
    } else if (fresh_ < size_ || grow()) {
      object = &in_slot(fresh_++);
    } else {
      return nullptr;
    }
    object->lent = true;
    return object;
  }

  void give_back(T& object) {
    SENNIT_ASSERT(object.lent && free_count_ < fresh_);
    object.lent = false;
    object.id += kSlots;
    free_[free_count_++] = &object;
    // Starting afresh lays the next deep queue out in order, however this one was taken apart.
    if (free_count_ == fresh_ && fresh_ > kChunk) [[unlikely]] {
      free_count_ = fresh_ = 0;
    }
  }

  /// The lent object with this id, or null if there is none.
  T* find(std::uint32_t id) const {
    T* object = find_in_slot(slot_of(id));
    return object && object->id == id ? object : nullptr;
  }
  T* find_in_slot(std::uint32_t slot) const { return slot < fresh_ && in_slot(slot).lent ? &in_slot(slot) : nullptr; }
  T& in_slot(std::uint32_t slot) const { return chunks_[slot / kChunk][slot % kChunk]; }
  std::size_t lent() const { return fresh_ - free_count_; }
  /// One more than the highest slot that may be lent.
  std::uint32_t slots_in_use() const { return fresh_; }

  /// Whether the slab holds so many objects that one picked at random is unlikely to be in the processor's cache.
  bool outgrows_cache() const { return fresh_ > kManyObjects; }
  void fetch_ahead(std::uint32_t id) const {
    if (slot_of(id) >= fresh_) return;
    const auto* first = reinterpret_cast<const char*>(&in_slot(slot_of(id)));
    for (std::size_t at = 0; at < sizeof(T); at += kCacheLine) prefetch(first + at);
    prefetch(first + sizeof(T) - 1);
  }

  /// Calls `visit(object)` for each that is lent; it may give them back.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::uint32_t slot = 0; slot < fresh_; ++slot) {
      if (T& object = in_slot(slot); object.lent) visit(object);
    }
  }

 private:
  static constexpr std::uint32_t kChunk = 32;
  static constexpr std::uint32_t kManyObjects = 1 << 16;
  /// Beyond this size the slab grows by `kManyObjects` at a time, on huge pages. It is above that of a default queue
  /// with one more for each of 65,536 peers.
  static constexpr std::uint32_t kGrowsFastFrom = 2 * kManyObjects;

  [[gnu::noinline]] bool grow() {
    const std::uint32_t count = size_ < kGrowsFastFrom ? kChunk : kManyObjects;
    return size_ < kSlots && try_allocating([&] {
             free_.resize(std::bit_ceil(size_ + count));  // So that giving back cannot fail.
             chunks_.reserve(free_.size() / kChunk);
             for (T& object : blocks_.emplace_back(count)) {
               if (size_ % kChunk == 0) chunks_.push_back(&object);
               object.id = size_++;
             }
           });
  }

  std::vector<T*> chunks_;
  std::vector<T*> free_;
  std::uint32_t free_count_ = 0;
  /// The first slot that has not been handed out. It and all later ones are free, without being listed in `free_`.
  std::uint32_t fresh_ = 0;
  std::uint32_t size_ = 0;
  std::vector<HugeVector<T>> blocks_;
};

}  // namespace sennit::messaging
