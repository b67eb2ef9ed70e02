#include "paths/peer_paths.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostRoutes = 16384;  // 4 MB.
constexpr Duration kDefaultKeptFor = 3s;
// Finding a path again costs a stall, so one that was found outlasts the pauses between the phases of a job.
constexpr Duration kOtherKeptFor = 60s;

bool has_expired(const Address& peer, const Route& route, Time now) {
  const bool is_default = route.path == Path{.next_hop = peer};
  const bool in_use = !is_default || route.stripe || route.searching() || route.candidate;
  const Time active_at = in_use ? route.used_at : std::max(route.changed_at, route.reply.since);
  return now - active_at >= (is_default ? kDefaultKeptFor : kOtherKeptFor);
}

}  // namespace

Route* PeerPaths::route_or_new(const Address& peer, Time now) {
  if (Route* known = route(peer)) return known;
  if (routes_ >= kMostRoutes) return nullptr;
  Record& record = records_[peer];
  record.route = std::make_unique<Route>(Route{.path = {.next_hop = peer}, .changed_at = record.began, .used_at = now});
  ++routes_;
  return record.route.get();
}

std::span<const Address> PeerPaths::adapters_of(const Address& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() ? found->second.adapters.theirs() : std::span<const Address>();
}

void PeerPaths::end_session(const Address& peer, Time now) {
  Record& record = records_[peer];
  if (record.route) --routes_;
  record = {.began = now + wire::kTick};  // Timestamps are rounded down to a tick.
}

void PeerPaths::expire(Time now) {
  for (auto& [peer, record] : records_) {
    if (!record.route || !has_expired(peer, *record.route, now)) continue;
    record.route.reset();
    --routes_;
  }
  std::erase_if(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    const bool fences = record.began != Time{} && now - record.began < longest_round_trip_;
    return !record.route && !record.adapters.begun() && !fences;
  });
  if (records_.empty()) records_ = decltype(records_)();  // Frees the buckets.
}

std::size_t PeerPaths::on_detours() const {
  return std::ranges::count_if(records_, [](const auto& entry) {
    const Route* route = entry.second.route.get();
    return route != nullptr && route->path.relayed;
  });
}

}  // namespace sennit::paths
