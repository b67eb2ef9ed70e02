#pragma once

#include <utility>

#include "base/assert.hpp"
#include "base/prefetch.hpp"

namespace sennit {

/// A member of `T` through which it joins one list at a time.
template <class T>
struct ListHook {
  T* next = nullptr;  ///< The next item of the list, or null for the last.
  /// The previous item of the list, or the last one if this is the first. Null while in no list.
  T* previous = nullptr;

  bool linked() const { return previous != nullptr; }
};

/// A doubly linked list, one pointer in size, that neither owns nor allocates.
template <class T, ListHook<T> T::* Hook>
class IntrusiveList {
 public:
  bool empty() const { return first_ == nullptr; }
  T* front() const { return first_; }
  T* back() const { return first_ ? (first_->*Hook).previous : nullptr; }
  static T* next(const T& item) { return (item.*Hook).next; }
  T* previous(const T& item) const { return &item == first_ ? nullptr : (item.*Hook).previous; }

  /// Starts to fetch the item's neighbours into the cache, ahead of removing it.
  static void prefetch_neighbours(const T& item) {
    prefetch((item.*Hook).next);
    prefetch((item.*Hook).previous);
  }

  void push_back(T& item) { insert_before(nullptr, item); }
  void push_front(T& item) { insert_before(first_, item); }

  /// Inserts the item before `place`, or at the end if `place` is null.
  void insert_before(T* place, T& item) {
    if (first_ == nullptr) {
      item.*Hook = {nullptr, &item};
      first_ = &item;
      return;
    }
    T*& back_pointer = ((place ? place : first_)->*Hook).previous;
    item.*Hook = {place, back_pointer};
    (place == first_ ? first_ : (back_pointer->*Hook).next) = &item;
    back_pointer = &item;
  }

  void remove(T& item) {
    SENNIT_ASSERT(!empty() && (item.*Hook).linked());
    const ListHook<T> hook = item.*Hook;
    ((hook.next ? hook.next : first_)->*Hook).previous = hook.previous;
    (&item == first_ ? first_ : (hook.previous->*Hook).next) = hook.next;
    item.*Hook = {};
  }

  T* pop_front() {
    T* item = first_;
    if (item == nullptr) return nullptr;
    const ListHook<T> hook = std::exchange(item->*Hook, {});
    if ((first_ = hook.next) != nullptr) (first_->*Hook).previous = hook.previous;
    return item;
  }

 private:
  T* first_ = nullptr;
};

}  // namespace sennit
