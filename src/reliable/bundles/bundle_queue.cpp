#include "reliable/bundles/bundle_queue.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit::reliable {

Bytes BundleQueue::room() {
  if (!store_) store_ = make_aligned_bytes(kStoreBytes);
  return {&store_[kept_bytes_], kStoreBytes - kept_bytes_};
}

void BundleQueue::end_direct(const paths::Departure& departure, std::size_t packet_bytes) {
  sends_.push_back({departure, packet_bytes, queue_.size()});
}

void BundleQueue::end_bundle(const paths::Departure& departure, std::optional<std::uint64_t> carrier_id,
                             std::size_t most_bytes) {
  const std::size_t first = sends_.empty() ? 0 : sends_.back().end;
  if (first == queue_.size()) return;
  Send send{departure, 0, queue_.size(), carrier_id};
  // All segments of a burst but the last must be of one size, so they are padded to that of the fullest.
  for (std::size_t at = first; at < send.end; ++send.next.count) {
    const auto [end, bytes] = segment_from(at, send.end, most_bytes);
    send.packet_bytes = std::max(send.packet_bytes, bytes);
    at = end;
  }
  sends_.push_back(send);
  ++statistics_.bundles_sent;
  statistics_.packets_bundled += send.end - first;
}

bool BundleQueue::flush() {
  for (; next_send_ < sends_.size(); ++next_send_) {
    Send& send = sends_[next_send_];
    while (next_packet_ < send.end) {
      if (send.next.count != 0) {
        if (!send_segment(send)) return false;
      } else {
        if (!packet_builder_.add_copy(send.departure, send.packet_bytes, queue_[next_packet_].bytes)) return false;
        ++next_packet_;
      }
    }
  }
  queue_.clear();
  sends_.clear();
  kept_bytes_ = next_packet_ = next_send_ = 0;
  return true;
}

std::pair<std::size_t, std::size_t> BundleQueue::segment_from(std::size_t first, std::size_t end,
                                                              std::size_t most_bytes) const {
  std::size_t at = first, bytes = wire::kPrefixBytes;
  for (; at < end && bytes + wire::Segment::kLabelBytes + queue_[at].bytes.size() <= most_bytes; ++at)
    bytes += wire::Segment::kLabelBytes + queue_[at].bytes.size();
  SENNIT_ASSERT(at != first);
  return {at, bytes};
}

bool BundleQueue::send_segment(Send& send) {
  if (!packet_builder_.begin_packet(send.departure, send.packet_bytes)) return false;
  const auto [end, bytes] = segment_from(next_packet_, send.end, send.packet_bytes);
  const std::size_t padding = end != send.end ? send.packet_bytes - bytes : 0;
  std::byte* to = packet_builder_.extend(bytes + padding);
  if (send.carrier_id) {
    wire::write_segment_prefix(to, *send.carrier_id);
  } else {
    wire::write_fan_in_prefix(to, send.next);
  }
  ++send.next.number;
  for (to += wire::kPrefixBytes; next_packet_ < end; ++next_packet_) {
    const Packet& packet = queue_[next_packet_];
    const Bytes copy = wire::write_labelled(to, packet.slot, packet.bytes);
    if (send.carrier_id) mask_.toggle(copy, *send.carrier_id, packet.slot);
    to = copy.data() + copy.size();
  }
  std::fill_n(to, padding, std::byte{0});
  packet_builder_.end_packet();
  return true;
}

}  // namespace sennit::reliable
