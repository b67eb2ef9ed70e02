#pragma once

#include <cstdint>
#include <utility>

#include "base/huge_page_allocator.hpp"
#include "base/prefetch.hpp"

namespace sennit::messaging {

/// A hash table of first-in-first-out queues of small numbers. It stores no keys: the caller gives a key's hash, and a
/// test of whether a number belongs to that key.
class KeyedQueues {
 public:
  static constexpr std::uint32_t kNone = ~0U;

  bool empty() const { return keys_ == 0; }
  bool contains(std::uint32_t item) const { return item < rings_.size() && rings_[item].next != kNone; }

  template <class HasKey>
  std::uint32_t front(std::uint32_t hash, HasKey has_key) const {
    if (empty()) return kNone;
    const auto test = [&](std::uint32_t item) {
      prefetch(&rings_[item]);  // What is found is about to be removed.
      return has_key(item);
    };
    return buckets_[locate(hash, test)].first;
  }
  /// The item that follows `item` in its queue. After the last comes the first.
  std::uint32_t after(std::uint32_t item) const { return rings_[item].next; }

  /// Appends the item to its key's queue. It may throw `std::bad_alloc`, and has then changed nothing.
  template <class HasKey>
  void push_back(std::uint32_t hash, std::uint32_t item, HasKey has_key) {
    if (item >= rings_.size() || 2 * keys_ >= buckets_.size()) make_room(item);
    peer_state(buckets_[locate(hash, has_key)], hash, item);
  }
  void remove(std::uint32_t hash, std::uint32_t item);

  /// Calls `enter(item)` for `first` and each later item of its list, and prefetches the buckets that they will go
  /// into.
  template <class List, class Item, class Hash, class Enter>
  void enter_from(Item* first, Hash hash_of, Enter enter) {
    Item* ahead = first;
    for (int lead = 0; first; ++lead) {
      if (ahead && !buckets_.empty()) prefetch(&buckets_[hash_of(*ahead) & (buckets_.size() - 1)]);
      if (ahead) ahead = List::next(*ahead);
      if (lead >= kLookAhead || !ahead) enter(*std::exchange(first, List::next(*first)));
    }
  }

 private:
  static constexpr int kLookAhead = 16;

  struct Bucket {
    std::uint32_t hash = 0;
    std::uint32_t first = kNone;
  };
  struct Ring {
    std::uint32_t next = kNone;
    std::uint32_t previous = kNone;
  };

  /// The index of the key's bucket, or of the free bucket where the key would go.
  template <class HasKey>
  std::size_t locate(std::uint32_t hash, HasKey has_key) const {
    const std::size_t mask = buckets_.size() - 1;
    for (std::size_t at = hash & mask;; at = (at + 1) & mask) {
      const Bucket& bucket = buckets_[at];
      if (bucket.first == kNone || (bucket.hash == hash && has_key(bucket.first))) return at;
    }
  }

  void make_room(std::uint32_t item);
  void peer_state(Bucket& bucket, std::uint32_t hash, std::uint32_t item);
  void erase_bucket(std::size_t at);

  /// The hash table, with linear probing. Its size is a power of two, and it is at most half full.
  HugeVector<Bucket> buckets_;
  HugeVector<Ring> rings_;  ///< For each item, its neighbours in its circular queue; or `kNone` if it is in no queue.
  std::size_t keys_ = 0;
};

}  // namespace sennit::messaging
