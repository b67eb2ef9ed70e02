#pragma once

#include <cstdint>
#include <new>
#include <vector>

#include "base/chunked_array.hpp"

namespace sennit::messaging {

/// Runs `work`, and returns false if it ran out of memory.
template <class Work>
bool try_allocating(Work work) {
  try {
    work();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

/// An id is a slot in its low bits, and in the rest a generation that changes whenever the slot is given back.
inline constexpr std::uint32_t kSlots = 1 << 24;
constexpr std::uint32_t slot_of(std::uint32_t id) { return id % kSlots; }

/// Lends objects that never move, and that a peer can name by their member `id`. It never throws.
/// The member `lent` is the slab's too. Otherwise an object comes back as it was returned.
template <class T>
class Slab {
 public:
  /// Null if memory or ids have run out.
  T* take() {
    if (free_.empty() && !grow()) [[unlikely]] {
      return nullptr;
    }
    T* object = free_.back();
    free_.pop_back();
    object->lent = true;
    return object;
  }

  void give_back(T& object) {
    object.lent = false;
    object.id += kSlots;
    free_.push_back(&object);
  }

  /// Null unless `id` names an object that is lent.
  T* find(std::uint32_t id) const {
    T* object = find_in_slot(slot_of(id));
    return object && object->id == id ? object : nullptr;
  }
  T* find_in_slot(std::uint32_t slot) const {
    T* object = objects_.find(slot);
    return object && object->lent ? object : nullptr;
  }
  T& in_slot(std::uint32_t slot) const { return *objects_.find(slot); }
  std::size_t lent() const { return size_ - free_.size(); }

  /// Calls `visit(object)` for each that is lent; it may give them back.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::uint32_t slot = 0; slot < size_; ++slot) {
      if (T& object = in_slot(slot); object.lent) visit(object);
    }
  }

 private:
  [[gnu::noinline]] bool grow() {
    return size_ < kSlots && try_allocating([&] {
             if (free_.capacity() <= size_) free_.reserve(2 * size_ + 16);  // So that giving back cannot fail.
             T& object = objects_[size_];
             object.id = size_++;
             free_.push_back(&object);
           });
  }

  ChunkedArray<T, std::uint32_t> objects_;
  std::vector<T*> free_;
  std::uint32_t size_ = 0;
};

}  // namespace sennit::messaging
