#include "reliable/send/packet_builder.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "providers/burst_cutter.hpp"
#include "reliable/send/lane_output.hpp"
#include "sennit/status.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kMostWaitingBursts = 64;
constexpr std::size_t kStagingBytes = 256 << 10;

ProviderLimits checked(ProviderLimits limits) {
  if (limits.packet_bytes < ProviderLimits::least_packet_bytes || limits.burst_packets == 0 ||
      limits.burst_pieces == 0 || limits.send_depth == 0) {
    throw Error(Errc::invalid_argument, "a provider must take packets of 512 bytes, and at least one at a time");
  }
  limits.packet_bytes = std::min(limits.packet_bytes, ProviderLimits::most_burst_bytes);
  return limits;
}

}  // namespace

PacketBuilder::PacketBuilder(DatagramProvider& provider, Statistics& statistics, LaneOutput* lanes)
    : provider_(provider),
      lanes_(lanes),
      statistics_(statistics),
      limits_(checked(provider.limits())),
      burst_room_(std::min(limits_.packet_bytes * limits_.burst_packets, ProviderLimits::most_burst_bytes) +
                  ProviderLimits::least_packet_bytes),
      staging_bytes_(std::min(kStagingBytes, burst_room_ * (kMostWaitingBursts + 2))),
      staging_(make_aligned_bytes(staging_bytes_)) {
  if (!limits_.needs_registration) return;
  const auto key = provider_.register_memory({staging_.get(), staging_bytes_});
  if (!key) throw Error(Errc::out_of_resources, "the provider cannot register even the endpoint's own buffers");
  staging_key_ = *key;
}

PacketBuilder::~PacketBuilder() {
  if (limits_.needs_registration) provider_.deregister_memory(staging_key_);
}

bool PacketBuilder::begin_packet(const paths::Departure& departure, std::size_t packet_bytes) {
  if (!joins_last_burst(departure, packet_bytes)) {
    if (!has_room_for_burst()) flush();
    if (!has_room_for_burst()) {
      full_ = true;
      return false;
    }
    begin_burst(departure, packet_bytes);
  }
  start_packet(departure);
  return true;
}

void PacketBuilder::begin_trailing_packet(const paths::Departure& departure, std::size_t packet_bytes) {
  if (!joins_last_burst(departure, packet_bytes)) {
    begin_burst(departure, packet_bytes);
    waiting_.back().most_packets = 1;
  }
  start_packet(departure);
}

Bytes PacketBuilder::add_packets(const paths::Departure& departure, std::size_t packet_bytes, std::size_t most) {
  SENNIT_ASSERT(departure.envelope.empty() && most != 0);
  if (!begin_packet(departure, packet_bytes)) return {};
  Draft& burst = waiting_.back();
  const std::size_t count = std::min(most, burst.most_packets - burst.packets), size = count * packet_bytes;
  burst.packets += count;
  return {extend(size), size};
}

bool PacketBuilder::joins_last_burst(const paths::Departure& departure, std::size_t packet_bytes) const {
  if (waiting_.empty()) return false;
  const Draft& last = waiting_.back();
  const Burst& route = last.route;
  return last.packets < last.most_packets && route.packet_bytes == packet_bytes &&
         last.bytes() == last.packets * packet_bytes && route.to == departure.to &&
         route.adapter == departure.adapter && route.flow == departure.flow && route.ecn == departure.ecn;
}

void PacketBuilder::begin_burst(const paths::Departure& departure, std::size_t packet_bytes) {
  waiting_.push_back({.route = {departure.to, {}, packet_bytes, departure.flow, departure.adapter, departure.ecn},
                      .staged = {{&staging_[head_], 0}, staging_key_},
                      .most_packets = departure.offload ? packets_in_burst(limits_, packet_bytes) : 1});
}

void PacketBuilder::start_packet(const paths::Departure& departure) {
  envelope_size_ = departure.envelope.size();
  relay_key_ = departure.relay_key;
  if (envelope_size_ != 0) [[unlikely]] {
    add(departure.envelope);
  }
  packet_ = &staging_[head_];
}

// If the ring has room, this leaves `head_` at its start.
bool PacketBuilder::has_room_for_burst() {
  if (idle()) {
    head_ = 0;  // An empty ring starts again from the part that is still in the cache.
    return true;
  }
  if (waiting_.size() >= kMostWaitingBursts) return false;
  const std::size_t tail = unfinished_.empty() ? start_of(waiting_.front()) : unfinished_.front();
  if (head_ < tail) return head_ + burst_room_ < tail;
  if (head_ + burst_room_ < staging_bytes_) return true;
  if (burst_room_ >= tail) return false;
  head_ = 0;
  return true;
}

std::byte* PacketBuilder::extend(std::size_t size) {
  ConstBytes& burst = waiting_.back().staged.bytes;
  SENNIT_ASSERT(burst.data() + burst.size() == &staging_[head_]);
  burst = {burst.data(), burst.size() + size};
  waiting_bytes_ += size;
  return &staging_[std::exchange(head_, head_ + size)];
}

void PacketBuilder::end_packet() {
  const Bytes whole{packet_ - envelope_size_, envelope_size_ + staged().size()};
  SENNIT_ASSERT(whole.size() <= waiting_.back().route.packet_bytes && head_ <= staging_bytes_);
  ++waiting_.back().packets;
  if (relay_key_ != nullptr) [[unlikely]] {
    relay_key_->bind_packet(whole);
  }
}

bool PacketBuilder::send_or_drop(const paths::Departure& departure, ConstBytes packet) {
  if (departure.envelope.size() + packet.size() > limits_.packet_bytes) return true;
  return add_copy(departure, limits_.packet_bytes, packet);
}

bool PacketBuilder::add_copy(const paths::Departure& departure, std::size_t packet_bytes, ConstBytes packet) {
  if (!begin_packet(departure, packet_bytes)) return false;
  if (!packet.empty()) add(packet);
  end_packet();
  return true;
}

[[gnu::flatten]] bool PacketBuilder::offer() {
  if (!unfinished_.empty()) note_finished(provider_.unfinished_sends());
  while (!waiting_.empty() && unfinished_.size() < limits_.send_depth) {
    offered_.clear();
    const std::size_t count = std::min<std::size_t>(waiting_.size(), limits_.send_depth - unfinished_.size());
    for (std::size_t i = 0; i < count; ++i) offered_.push_back(waiting_[i].burst());
    const std::size_t taken = lanes_ != nullptr ? lanes_->send(offered_) : provider_.send(offered_);
    retire(taken);
    if (taken < count) break;
  }
  return waiting_.empty() && !full();
}

void PacketBuilder::retire(std::size_t bursts) {
  SENNIT_ASSERT(bursts <= waiting_.size());
  const std::size_t held = provider_.unfinished_sends();
  for (const Draft& draft : std::span(waiting_).first(bursts)) {
    if (held != 0) unfinished_.push_back(start_of(draft));
    waiting_bytes_ -= draft.bytes();
    statistics_.packets_sent += draft.packets;
    statistics_.bytes_sent += draft.bytes();
  }
  accepted_ += bursts;
  full_ = full_ && bursts == 0;
  note_finished(held);
  waiting_.erase(waiting_.begin(), waiting_.begin() + static_cast<std::ptrdiff_t>(bursts));
  SENNIT_ASSERT(!waiting_.empty() || waiting_bytes_ == 0);
}

void PacketBuilder::note_finished(std::size_t held) {
  for (; unfinished_.size() > held; full_ = false) unfinished_.pop_front();
}

}  // namespace sennit::reliable
