#include "paths/stripe.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "wire/packet.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// journal/adapters.md has the measurements.
constexpr Duration kRound = 20ms;
constexpr Duration kLongestRound = 250ms;
constexpr Duration kPingOfLongDownLane = 500ms;
constexpr int kMissesUntilLongDown = 8;
constexpr Duration kLongerQueue = 250us;
// Pinging all flows costs about as much as three bursts.
constexpr std::size_t kBurstsBetweenFlowPings = 256;
constexpr double kMostDebt = 64 << 10;
constexpr double kWeightStep = 1.0 / 16, kLeastWeight = 1.0 / 32;

}  // namespace

Stripe::Stripe(const std::vector<Path>& candidates, const Path& working) : lanes_{{.path = working, .misses = 0}} {
  for (const Path& path : candidates) {
    if (!path.same_ends(working)) lanes_.push_back({.path = path});
  }
}

Stripe::Lane& Stripe::least_loaded() {
  Lane* best = &lanes_.front();
  for (Lane& lane : lanes_) {
    if (lane.up() && (!best->up() || lane.virtual_bytes < best->virtual_bytes)) best = &lane;
  }
  return *best;
}

std::uint8_t Stripe::next(std::size_t bytes, Time now) {
  used_at_ = now;
  const auto lane = static_cast<std::uint8_t>(&least_loaded() - lanes_.data());
  charge(lane, bytes);
  // Small messages alone must not run up a debt that keeps bulk off the first lane for long.
  Lane& first = lanes_.front();
  first.virtual_bytes = std::min(first.virtual_bytes, lanes_[lane].virtual_bytes + kMostDebt / first.weight);
  return lane;
}

std::uint8_t Stripe::next_flow(std::uint8_t number) {
  ++bursts_on_flows_;
  Lane& lane = lanes_[number];
  const unsigned up = std::reduce(lane.flows_up.begin(), lane.flows_up.end(), 1U << lane.path.flow, std::bit_or());
  const unsigned later = up & ~((2U << lane.last_flow) - 1);
  return lane.last_flow = static_cast<std::uint8_t>(std::countr_zero(later != 0 ? later : up));
}

void Stripe::ping_flows(Time now, std::size_t flows, const std::function<void(const Path&)>& ping) {
  bursts_on_flows_ = 0;
  flows_pinged_at_ = now;
  for (Lane& lane : lanes_) {
    std::shift_right(lane.flows_up.begin(), lane.flows_up.end(), 1);
    lane.flows_up.front() = 0;
    for (Path path = lane.path; lane.up() && ++path.flow < std::min(flows, lane.path.flow + kMostFlows);) ping(path);
  }
}

void Stripe::run(Time now, std::size_t flows, const std::function<void(const Path&)>& ping) {
  const Duration flow_round = bursts_on_flows_ >= kBurstsBetweenFlowPings ? kRound : kLongestRound;
  if (bursts_on_flows_ != 0 && now - flows_pinged_at_ >= flow_round) ping_flows(now, flows, ping);
  if (lanes_.size() == 1 || used_at_ <= round_began_ || now - round_began_ < kRound) return;
  const Duration fastest = std::ranges::min(lanes_, {}, &Lane::round_trip).round_trip;
  // A peer that has answered none is slow, which says nothing about its paths.
  if (fastest == kForever && now - round_began_ < kLongestRound) return;
  if (fastest != kForever) end_round(fastest);

  round_began_ = now;
  for (Lane& lane : lanes_) {
    lane.round_trip = kForever;
    if (lane.misses >= kMissesUntilLongDown && now - lane.pinged_at < kPingOfLongDownLane) continue;
    Path path = lane.path;
    if (lane.misses > kMissesUntilDown && lane.misses % 2 != 0) {
      path.flow = path.reply_flow = static_cast<std::uint8_t>(lane.misses / 2 % flows);
    }
    lane.pinged_at = now;
    ping(path);
  }
}

void Stripe::end_round(Duration fastest) {
  double heaviest = 0;
  bool queues_differ = false;
  for (Lane& lane : lanes_) {
    if (lane.round_trip == kForever && lane.pinged_at == round_began_) ++lane.misses;
    if (!lane.up()) continue;
    if (lane.round_trip - fastest > kLongerQueue) {
      lane.weight *= 1 - kWeightStep;
      queues_differ = true;
    }
    heaviest = std::max(heaviest, lane.weight);
  }
  for (Lane& lane : lanes_) {
    if (!lane.up()) continue;
    // With no sign of a difference the weights drift together, and so find a path that has grown faster.
    lane.weight = std::clamp(lane.weight / heaviest * (queues_differ ? 1 : 1 + kWeightStep / 2), kLeastWeight, 1.0);
  }
}

void Stripe::take_pong(const Path& path, Time sent, Time arrived) {
  const auto lane = std::ranges::find_if(lanes_, [&](const Lane& each) { return each.path.same_ends(path); });
  if (lane == lanes_.end()) return;
  // Timestamps are rounded down to a tick.
  if (lane->up() && path.flow != lane->path.flow && sent + wire::kTick > flows_pinged_at_ && sent <= flows_pinged_at_) {
    lane->flows_up.front() |= 1U << path.flow;
    return;
  }
  if (sent + wire::kTick < lane->pinged_at) return;
  if (!lane->up()) {
    lane->path = path;
    lane->virtual_bytes = least_loaded().virtual_bytes;
  }
  lane->misses = 0;
  lane->round_trip = std::min(lane->round_trip, arrived - sent);
}

std::size_t Stripe::paths_up() const { return std::ranges::count_if(lanes_, &Lane::up); }

}  // namespace sennit::paths
