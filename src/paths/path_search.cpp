#include "paths/path_search.hpp"

#include <algorithm>
#include <utility>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// Where a relay hears a machine that we do not, a detour is nearly sure to work and a direct trial nearly sure not to.
constexpr unsigned kTrialsPerDirectOneIfUnheard = 4, kTrialsOnAHint = 24;

// The outage may end by itself, and a firewall may pass no other flow. So the usual path keeps its turn: seldom while
// only time is at stake, and then more often.
constexpr unsigned kDirectTrialsPerUsual = 5, kDirectTrialsPerUsualAtRisk = 3;
constexpr Duration kSilenceThatRisksFailure = 1s;

constexpr Duration kLeastRecheckGap = 4ms, kLongestRecheckGap = 1s;
constexpr int kRoundTripsBeforeRecheck = 16;

}  // namespace

bool PathSearch::has_alternatives(const Address& peer) const {
  return shared_.options.flows > 1 || shared_.relay_pool || shared_.has_several_pairs(peer);
}

// Each direction's flow fails on its own, so in time every flow of ours is paired with every flow of the peer's.
Path PathSearch::direct_trial(const Address& peer, const Path& current, std::size_t number) const {
  const std::vector<Path> ends = shared_.direct_paths_to(peer);
  const auto found = std::ranges::find_if(ends, [&](const Path& each) { return each.same_ends(current); });
  Path path = ends[((found != ends.end() ? found - ends.begin() : 0) + number) % ends.size()];
  const std::size_t flows = shared_.options.flows;
  const std::size_t lap = number / ends.size();
  path.flow = static_cast<std::uint8_t>((current.flow + lap) % flows);
  path.reply_flow = static_cast<std::uint8_t>((current.reply_flow + lap + lap / flows) % flows);
  return path;
}

std::optional<Path> PathSearch::detour(const Address& peer, Route& route, Time now) {
  const std::optional<Address> relay = shared_.relay_pool->choose(peer, route.tried_relays, now);
  if (!relay) return std::nullopt;
  return Path{.next_hop = *relay, .relayed = true};
}

bool PathSearch::wants_relay(const Address& peer, const Route& route, Silence silence) const {
  if (!shared_.relay_pool || peer.ip == shared_.own().ip) return false;
  if (route.path.relayed || silence.length >= kSilenceThatRisksFailure) return true;
  // While other processes of that machine answer, this one is slow or its flow is broken.
  return silence.warrants_asking_relays() &&
         !shared_.reachability.answered_since(machine_of(peer), route.searching_since);
}

Path PathSearch::next_trial(const Address& peer, Route& route, Silence silence, Time now) {
  const Machine machine = machine_of(peer);
  if (!route.searching()) {
    route.searching_since = now;
    route.trials = 0;
    if (silence.is_one_loss() && !route.candidate) return route.path;
  }
  if (route.candidate && !std::exchange(route.candidate->tried_again, true)) return route.candidate->path;
  if (route.last_to_answer && ++route.turns_with_hint % 2 == 0) return *route.last_to_answer;
  const unsigned trial = route.trials++;
  if (trial == 0) {
    shared_.reachability.lost(machine, now);
    if (route.path.relayed) shared_.relay_pool->suspect(route.path.next_hop);
  }
  if (wants_relay(peer, route, silence)) {
    RelayPool& pool = *shared_.relay_pool;
    pool.want(silence.length, now);
    const bool detour_likely = route.path.relayed || shared_.opening_window.holds(machine, now) ||
                               (trial != 0 && silence.warrants_detour() && !shared_.reachability.hears(machine, now) &&
                                pool.knows_way_to(machine, now));
    const bool detours_turn = detour_likely && trial < kTrialsOnAHint ? (trial + 1) % kTrialsPerDirectOneIfUnheard != 0
                                                                      : silence.warrants_detour() && trial % 2 != 0;
    if (const std::optional<Path> path = detours_turn ? detour(peer, route, now) : std::nullopt) return *path;
    if (detours_turn && route.path.relayed) return route.path;
  }
  const Path usual = shared_.direct_path_to(peer, now);
  const unsigned period =
      silence.length < kSilenceThatRisksFailure ? kDirectTrialsPerUsual : kDirectTrialsPerUsualAtRisk;
  if (++route.direct_trials % period != 0) {
    Path path = direct_trial(peer, usual, ++route.others_tried);
    // If the peer is searching too, its half of the answer is known.
    // It may have broken since, so one trial in three goes without it.
    if (route.flow_that_arrives && route.others_tried % 3 != 0) path.reply_flow = *route.flow_that_arrives;
    return path;
  }
  // Only the default path brings back the peer machine's word that the process has exited.
  return route.direct_trials / period % 2 != 0 ? Path{.next_hop = peer} : usual;
}

bool PathSearch::should_try_candidate(Route::Candidate& candidate, Silence silence) {
  if (silence.probes == 0) return false;
  if (candidate.probes_left == 0) return silence.length > candidate.round_trip;
  --candidate.probes_left;
  return false;
}

bool PathSearch::should_start_on_detour(const Address& peer, Time now) const {
  const Machine machine = machine_of(peer);
  const OpeningWindow& window = shared_.opening_window;
  return (window.clogged(now) || window.holds(machine, now)) && !shared_.reachability.hears(machine, now) &&
         peer.ip != shared_.own().ip && shared_.relay_pool && shared_.relay_pool->knows_way_to(machine, now);
}

std::optional<Path> PathSearch::first_detour(const Address& peer, Route& route, Time now) {
  const std::optional<Path> path = detour(peer, route, now);
  if (!path) return std::nullopt;
  if (!route.searching()) route.searching_since = now;
  // The direct path is not in question, so the first response is enough.
  route.candidate = {.path = *path, .tried_again = true};
  return path;
}

void PathSearch::schedule_rechecks(Route& route, Duration round_trip, Time now) {
  route.rechecks = 0;
  route.recheck_gap = std::max(kRoundTripsBeforeRecheck * round_trip, kLeastRecheckGap);
  route.recheck_at = now + route.recheck_gap;
}

std::optional<Path> PathSearch::next_recheck(const Address& peer, Route& route, Time now) {
  if (now < route.recheck_at) return std::nullopt;
  const unsigned recheck = route.rechecks++;
  route.recheck_gap = std::min(2 * route.recheck_gap, kLongestRecheckGap);
  route.recheck_at = now + route.recheck_gap;
  const Machine machine = machine_of(peer);
  const bool opens_path = route.path.relayed && !shared_.reachability.hears(machine, now);
  if (opens_path && !shared_.opening_window.admit(machine, now)) return std::nullopt;
  // A cut that heals gives back the default path. Where only flows are broken, it never comes back.
  const Path default_path{.next_hop = peer};
  return recheck % 2 == 0 ? default_path : direct_trial(peer, default_path, recheck / 2 + 1);
}

}  // namespace sennit::paths
