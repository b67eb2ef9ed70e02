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
  count_segments(send, first, most_bytes);
  // A split packet is lost with either segment, or if the two change places. So none is split for no gain.
  if (!carrier_id && send.next.count > 2) {
    Send split{.departure = departure, .packet_bytes = 0, .end = send.end, .splits = true};
    count_segments(split, first, most_bytes);
    if (split.next.count < send.next.count) send = split;
  }
  sends_.push_back(send);
  ++statistics_.bundles_sent;
  statistics_.packets_bundled += send.end - first;
}

bool BundleQueue::flush() {
  for (; next_send_ < sends_.size(); ++next_send_) {
    Send& send = sends_[next_send_];
    while (next_packet_ < send.end || send.next.rest_bytes != 0) {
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

// All segments of a burst but the last must be of one size, so they are padded to that of the fullest.
void BundleQueue::count_segments(Send& send, std::size_t first, std::size_t most_bytes) const {
  for (Cut cut{.end = first}; cut.end < send.end || cut.rest_bytes != 0; ++send.next.count) {
    cut = cut_after(cut, send, most_bytes);
    send.packet_bytes = std::max(send.packet_bytes, cut.bytes);
  }
}

BundleQueue::Cut BundleQueue::cut_after(const Cut& before, const Send& send, std::size_t most_bytes) const {
  Cut cut{before.end, wire::kPrefixBytes + before.rest_bytes};
  while (cut.end < send.end) {
    const std::size_t whole = cut.bytes + wire::Segment::kLabelBytes + queue_[cut.end].bytes.size();
    if (whole > most_bytes && (!send.splits || cut.bytes + wire::Segment::kLabelBytes >= most_bytes)) break;
    cut = {cut.end + 1, std::min(whole, most_bytes), whole - std::min(whole, most_bytes)};
  }
  SENNIT_ASSERT(cut.bytes != wire::kPrefixBytes);
  return cut;
}

bool BundleQueue::send_segment(Send& send) {
  if (!packet_builder_.begin_packet(send.departure, send.packet_bytes)) return false;
  const std::size_t rest_bytes = send.next.rest_bytes;
  const Cut cut = cut_after({.end = next_packet_, .rest_bytes = rest_bytes}, send, send.packet_bytes);
  const std::size_t padding = send.next.number + 1 != send.next.count ? send.packet_bytes - cut.bytes : 0;
  std::byte* to = packet_builder_.extend(cut.bytes + padding);
  if (send.carrier_id) {
    wire::write_segment_prefix(to, *send.carrier_id);
  } else {
    wire::write_fan_in_prefix(to, send.next);
  }
  ++send.next.number;
  send.next.rest_bytes = static_cast<std::uint16_t>(cut.rest_bytes);
  to += wire::kPrefixBytes;
  if (rest_bytes != 0) to = std::ranges::copy(queue_[next_packet_ - 1].bytes.last(rest_bytes), to).out;
  while (next_packet_ < cut.end) {
    const Packet& packet = queue_[next_packet_++];
    const Bytes copy(wire::write_label(to, packet.slot, packet.bytes.size()),
                     packet.bytes.size() - (next_packet_ == cut.end ? cut.rest_bytes : 0));
    to = std::copy_n(packet.bytes.data(), copy.size(), copy.data());
    if (send.carrier_id) mask_.toggle(copy, *send.carrier_id, packet.slot);
  }
  std::fill_n(to, padding, std::byte{0});
  packet_builder_.end_packet();
  return true;
}

}  // namespace sennit::reliable
