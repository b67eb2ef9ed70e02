#include "paths/peer_paths.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostRoutes = 16384;  // 3 MB.
// Finding a path again costs a stall, so one that was found outlasts the pauses between the phases of a job.
constexpr Duration kKeptFor = 60s;

}  // namespace

Route* PeerPaths::route_or_new(const Address& peer, Time now) {
  if (Route* known = route(peer)) return known;
  if (routes_ >= kMostRoutes) return nullptr;
  Record& record = records_[peer];
  record.route = std::make_unique<Route>(Route{.path = {.next_hop = peer}, .changed_at = record.began, .used_at = now});
  ++routes_;
  return record.route.get();
}

Path PeerPaths::direct_path_to(const Address& peer, Time now) {
  Route* route = this->route(peer);
  if (route == nullptr || route->path.relayed) return {.next_hop = peer};
  route->used_at = now;
  return route->path;
}

std::span<const Address> PeerPaths::adapters_of(const Address& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() ? found->second.adapters.theirs() : std::span<const Address>();
}

void PeerPaths::end_search(const Address& peer) {
  searches_.erase(peer);
  if (searches_.empty() && searches_.bucket_count() > 64) searches_ = decltype(searches_)();  // Frees the buckets.
}

void PeerPaths::end_session(const Address& peer, Time now) {
  Record& record = records_[peer];
  SENNIT_ASSERT(!record.route || routes_ != 0);
  if (record.route) --routes_;
  record = {.began = now + wire::kTick};  // Timestamps are rounded down to a tick.
}

void PeerPaths::expire(Time now) {
  for (auto& [peer, record] : records_) {
    if (!record.route) continue;
    // A default route is kept only to turn away copies of the envelopes that led away from it.
    const bool is_default = record.route->path == Path{.next_hop = peer};
    const Time active_at = is_default && !record.route->stripe ? record.route->changed_at : record.route->used_at;
    if (now - active_at < (is_default ? longest_round_trip_ : kKeptFor)) continue;
    record.route.reset();
    --routes_;
  }
  std::erase_if(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    const bool fences = record.began != Time{} && now - record.began < longest_round_trip_;
    return !record.route && !record.adapters.begun() && !fences;
  });
  SENNIT_ASSERT(routes_ <= records_.size());
  if (records_.empty()) records_ = decltype(records_)();  // Frees the buckets.
}

std::size_t PeerPaths::on_detours() const {
  return std::ranges::count_if(records_, [](const auto& entry) {
    const Route* route = entry.second.route.get();
    return route != nullptr && route->path.relayed;
  });
}

}  // namespace sennit::paths
