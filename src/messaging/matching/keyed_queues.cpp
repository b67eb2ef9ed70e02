#include "messaging/matching/keyed_queues.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace sennit::messaging {

void KeyedQueues::remove(std::uint32_t hash, std::uint32_t item) {
  const Ring ring = std::exchange(rings_[item], {});
  const std::size_t at = locate(hash, [item](std::uint32_t first) { return first == item; });
  if (ring.next == item) return erase_bucket(at);
  rings_[ring.previous].next = ring.next;
  rings_[ring.next].previous = ring.previous;
  if (buckets_[at].first == item) buckets_[at].first = ring.next;
}

void KeyedQueues::make_room(std::uint32_t item) {
  if (item >= rings_.size()) rings_.resize(std::bit_ceil(item + 1));
  if (2 * keys_ < buckets_.size()) return;
  const auto old = std::exchange(buckets_, HugeVector<Bucket>(std::max<std::size_t>(16, 2 * buckets_.size())));
  for (const Bucket& bucket : old) {
    if (bucket.first != kNone) buckets_[locate(bucket.hash, [](std::uint32_t) { return false; })] = bucket;
  }
}

void KeyedQueues::peer_state(Bucket& bucket, std::uint32_t hash, std::uint32_t item) {
  if (bucket.first == kNone) {
    bucket = {hash, item};
    rings_[item] = {item, item};
    ++keys_;
    return;
  }
  const std::uint32_t last = std::exchange(rings_[bucket.first].previous, item);
  rings_[last].next = item;
  rings_[item] = {bucket.first, last};
}

// Later buckets of the same run move back into the gap, so that no tombstones build up.
void KeyedQueues::erase_bucket(std::size_t at) {
  const std::size_t mask = buckets_.size() - 1;
  for (std::size_t later = (at + 1) & mask; buckets_[later].first != kNone; later = (later + 1) & mask) {
    if (((later - buckets_[later].hash) & mask) >= ((later - at) & mask)) {
      buckets_[at] = buckets_[later];
      at = later;
    }
  }
  buckets_[at] = {};
  --keys_;
}

}  // namespace sennit::messaging
