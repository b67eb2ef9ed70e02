#include "reliable/bundles/bundler.hpp"

#include <algorithm>

#include "providers/burst_cutter.hpp"

namespace sennit::reliable {
namespace {

/// The size of a full packet in a turn that was collected.
std::size_t full_packet_bytes(const ActiveSession& active) {
  return active.mtu.packet_bytes() - wire::Segment::kOverheadBytes;
}

}  // namespace

bool Bundler::suits_with_care(const ActiveSession& active, std::size_t backlog_bytes, Time now) const {
  const SendState& out = active.out;
  const bool is_small = backlog_bytes + (out.stream.end() - out.sent()) <= kMostTurnBytes && !out.spread();
  const bool is_in_trouble = out.must_probe() || out.loss_detector.has_losses() || out.is_overdue() ||
                             active.padding.pads() || active.confirmation.pending();
  // An ACK frame may need all of the smallest packet.
  const bool has_room = full_packet_bytes(active) >= ProviderLimits::least_packet_bytes;
  return is_allowed_ && is_small && !is_in_trouble && has_room && allowance_.holds(now) &&
         !carrier_.is_suspended(now) && paths_.is_plain(*active.address);
}

void Bundler::take_back(ActiveSession& active, PacketBuilder::Ticket before, bool has_messages) {
  if (!store_) store_ = make_aligned_bytes(kStoreBytes);
  const std::uint64_t group = static_cast<std::uint64_t>(paths::machine_of(*active.address)) ^
                              (std::uint64_t{active.in.peer_inbox.group()} << 16 | active.mtu.packet_bytes());
  Turn turn{group, packets_.size(), 0, &active, false, has_messages};
  packet_builder_.take_back(before, kStoreBytes - used_bytes_, [&](const Burst& burst) {
    turn.ecn |= burst.ecn;
    std::byte* const start = &store_[used_bytes_];
    for (const BurstPiece& piece : burst.pieces) {
      std::copy_n(piece.bytes.data(), piece.bytes.size(), &store_[used_bytes_]);
      used_bytes_ += piece.bytes.size();
    }
    for (ConstBytes rest(start, &store_[used_bytes_]); !rest.empty(); rest = rest.subspan(packets_.back().bytes.size()))
      packets_.push_back({rest.first(std::min(rest.size(), burst.packet_bytes)), active.in.peer_inbox.slot()});
  });
  turn.end = packets_.size();
  if (turn.end != turn.first) turns_.push_back(turn);
}

bool Bundler::send_collected() {
  if (!turns_.empty()) plan();
  for (; next_send_ < sends_.size(); ++next_send_) {
    const Send& send = sends_[next_send_];
    while (next_packet_ < send.end) {
      if (send.carrier_id) {
        if (!send_segment(send)) return false;
      } else {
        if (!packet_builder_.add_copy(send.departure, send.packet_bytes, queue_[next_packet_].bytes)) return false;
        ++next_packet_;
      }
    }
  }
  queue_.clear();
  sends_.clear();
  used_bytes_ = next_packet_ = next_send_ = 0;
  return true;
}

void Bundler::plan() {
  std::ranges::sort(turns_, {}, [](const Turn& turn) { return std::pair(turn.group, turn.first); });
  std::size_t peers = 0;
  for (auto first = turns_.begin(); first != turns_.end();) {
    const auto end = std::find_if(first, turns_.end(), [&](const Turn& turn) { return turn.group != first->group; });
    const std::span<const Turn> turns(first, end);
    if (const Turn* carrier = choose_carrier(turns)) {
      plan_bundle(turns, *carrier->active);
      peers += std::ranges::count_if(turns, &Turn::has_messages);
    } else {
      plan_direct(*first);
    }
    first = end;
  }
  if (peers > 1) exchange_.began(peers, collected_at_);
  turns_.clear();
  packets_.clear();
}

// One that has a packet in the bundle is likely to be waiting for it. Each sender starts from its own seat, so that in
// an all-to-all every rank carries as much, and a session's packets keep to one carrier.
const Bundler::Turn* Bundler::choose_carrier(std::span<const Turn> turns) const {
  if (turns.size() == 1) return nullptr;
  const std::uint8_t seat = carrier_.seat();
  return &*std::ranges::min_element(
      turns, {}, [&](const Turn& turn) { return static_cast<std::uint8_t>(packets_[turn.first].slot - seat); });
}

void Bundler::plan_bundle(std::span<const Turn> turns, const ActiveSession& carrier) {
  const std::size_t first = queue_.size();
  // Full packets fill their segments. The others come last, where they can share theirs.
  for (const bool full : {true, false}) {
    for (const Turn& turn : turns) {
      for (const Packet& packet : std::span(packets_).subspan(turn.first, turn.end - turn.first)) {
        if ((packet.bytes.size() == full_packet_bytes(carrier)) == full) queue_.push_back(packet);
      }
    }
  }
  // All segments of a burst but the last must be of one size, so they are padded to that of the fullest.
  std::size_t segment_bytes = 0;
  for (std::size_t at = first; at < queue_.size();) {
    const auto [end, bytes] = segment_from(at, queue_.size(), carrier.mtu.packet_bytes());
    segment_bytes = std::max(segment_bytes, bytes);
    at = end;
  }
  for (const Turn& turn : turns) turn.active->out.sent_in_bundle();
  const paths::Departure departure{.to = *carrier.address, .ecn = std::ranges::any_of(turns, &Turn::ecn)};
  sends_.push_back({departure, carrier.ids.outgoing, segment_bytes, queue_.size()});
  allowance_.saved_sends(turns.size() - 1);
  ++statistics_.bundles_sent;
  statistics_.packets_bundled += queue_.size() - first;
}

void Bundler::plan_direct(const Turn& turn) {
  for (std::size_t index = turn.first; index < turn.end; ++index) queue_.push_back(packets_[index]);
  sends_.push_back(
      {{.to = *turn.active->address, .ecn = turn.ecn}, {}, full_packet_bytes(*turn.active), queue_.size()});
}

std::pair<std::size_t, std::size_t> Bundler::segment_from(std::size_t first, std::size_t end,
                                                          std::size_t most_bytes) const {
  std::size_t at = first, bytes = wire::kPrefixBytes;
  for (; at < end && bytes + wire::Segment::kLabelBytes + queue_[at].bytes.size() <= most_bytes; ++at)
    bytes += wire::Segment::kLabelBytes + queue_[at].bytes.size();
  SENNIT_ASSERT(at != first);
  return {at, bytes};
}

bool Bundler::send_segment(const Send& send) {
  if (!packet_builder_.begin_packet(send.departure, send.packet_bytes)) return false;
  const auto [end, bytes] = segment_from(next_packet_, send.end, send.packet_bytes);
  const std::size_t padding = end != send.end ? send.packet_bytes - bytes : 0;
  std::byte* to = packet_builder_.extend(bytes + padding);
  wire::write_segment_prefix(to, *send.carrier_id);
  for (to += wire::kPrefixBytes; next_packet_ < end; ++next_packet_) {
    const Packet& packet = queue_[next_packet_];
    const Bytes copy = wire::write_labelled(to, packet.slot, packet.bytes);
    mask_.toggle(copy, *send.carrier_id, packet.slot);
    to = copy.data() + copy.size();
  }
  std::fill_n(to, padding, std::byte{0});
  packet_builder_.end_packet();
  return true;
}

}  // namespace sennit::reliable
