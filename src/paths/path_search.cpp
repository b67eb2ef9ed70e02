#include "paths/path_search.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "base/machine_adapters.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;
using Step = wire::Envelope::Step;
using Guess = MachineNotes::Turn;

// journal/paths.md has the reasons for these.
constexpr Duration kLeastPatience = 10ms;
// A process may have to read a packet from each of the job's others before it gets to ours.
constexpr Duration kPatiencePerProcess = 25us;
// One paused or late peer must not teach the machine to wait for seconds.
constexpr int kMostGrowthOfPatience = 8;
// A direct path is better, so it gets a start. Where answers are late anyway, a cut still costs no more than this.
constexpr int kPatiencesBeforeDetour = 4;
constexpr Duration kLongestMachineSilence = 1s;

// How many guesses of each kind a machine may make while none of them proves a path broken.
constexpr int kGuessesAtOnce = 16;
constexpr Duration kGuessGap = 500ms;
constexpr std::uint64_t kAllPeers = 0;

// How many a search catches up to when it hurries. A search that nothing has held back is not far short of it by then.
constexpr int kGuessesInTime = 3 * kGuessesAtOnce;

// So many answers from relays show that guesses have been getting through to the peer.
constexpr std::uint32_t kPongsOfLiveRelays = kGuessesAtOnce / 2;

constexpr int kTrialsPerSilence = 6;
constexpr int kWinsToMove = 4;

/// A relay other than the present one that has carried a trial of this search, or of the peer's.
std::optional<Address> relay_that_served(const Search& search, const Path& present) {
  if (search.candidate && search.candidate->path.relayed && search.candidate->path != present)
    return search.candidate->path.next_hop;
  return search.relay_that_arrives != present.next_hop ? search.relay_that_arrives : std::nullopt;
}

/// Whether the search has a path to race or to probe.
bool has_lead(const Search& search) { return search.candidate || search.moved; }

/// The machine for which more than half of several searches are, if any. It is found by Boyer and Moore's majority
/// vote.
std::optional<Machine> most_sought(const std::unordered_map<Address, Search, AddressHash>& searches) {
  Address leader;
  int lead = 0;
  for (const auto& [peer, search] : searches) {
    if (lead == 0) leader = peer;
    lead += peer.ip == leader.ip ? 1 : -1;
  }
  const auto votes = std::ranges::count_if(searches, [&](const auto& each) { return each.first.ip == leader.ip; });
  return votes > 1 && 2 * votes > std::ssize(searches) ? std::optional(machine_of(leader)) : std::nullopt;
}

}  // namespace

bool PathSearch::paths_are_breaking(Time now) const {
  const auto proof = notes_.last_proof(now);
  return proof && now - proof->at < options_.deadline;
}

Duration PathSearch::patience(Time now) const {
  const Duration for_job = paths_are_breaking(now) ? Duration::zero() : kPatiencePerProcess * options_.job_size();
  return std::min(std::max({notes_.patience(now), kLeastPatience, for_job}), options_.deadline / 4);
}

// The longest outage that must be survived takes three fifths of the deadline, and may follow the search. So patience
// ends at a quarter, as the failure detector counts: the search may have begun late, or more than once.
Duration PathSearch::until_hurry(const Address& peer, Time now) const {
  return options_.deadline / 4 - client_.time_against(peer, now);
}

bool PathSearch::relays_seem_dead(const Search& search) const {
  const std::uint32_t pongs = pongs_ - search.pongs_before;
  return search.has_pinged && pongs < kPongsOfLiveRelays && 2 * pongs < pings_ - search.pings_before;
}

// Guesses are rationed because the peer may only be paused. One that has responded on another path is not, and guesses
// at dead relays do not reach it.
bool PathSearch::is_quick(const Search& search) const {
  const bool has_responded = search.wins != 0 || search.moved;
  return search.at_risk ||
         (search.hurried && (has_responded || search.guesses < kGuessesInTime || relays_seem_dead(search)));
}

// More than so many steps in a round trip would only wait in the queues that answers have lately met.
Duration PathSearch::spacing(std::ptrdiff_t sharers) const {
  return std::min(client_.excess_round_trip() * sharers / kGuessesAtOnce, options_.deadline / 32);
}

// Trials back off geometrically. Just before that outage would be too much, and again when it is about to end, many are
// needed at once, because dead relays, broken flows and lost packets may each spoil most of them.
Duration PathSearch::gap(const Search& search, Time now) const {
  // Races and probes take no turns, as guesses do.
  const Duration for_queues = has_lead(search) ? spacing(searches_with_lead_) : Duration::zero();
  const Duration silence = std::min(std::max(now - search.since, search.first_patience), kLongestMachineSilence);
  return std::max(is_quick(search) ? kLeastPatience : silence / kTrialsPerSilence, for_queues);
}

Time PathSearch::detours_from(const Address& peer, const Search& search, Time now) const {
  if (!relay_pool_ || peer.ip == options_.own().ip) return kNever;
  // In a large job a session gets few direct trials, and all of them may meet broken flows.
  if (search.at_risk) return now;
  // While the peer's machine answers others, the peer may be a hub that is only late. The larger the job, the longer
  // it is spared.
  if (-until_hurry(peer, now) > kTrialGapPerProcess * options_.job_size()) return now;
  const auto answer = notes_.last_answer(machine_of(peer), now);
  const Time machine_silent = answer && answer->relay == 0 ? std::max(answer->at, search.since) : search.since;
  return machine_silent + std::min(kPatiencesBeforeDetour * patience(now), kLongestMachineSilence);
}

void PathSearch::schedule(Search& search, Time due) {
  search.due = due;
  next_deadline_ = std::min(next_deadline_, due);
}

void PathSearch::probed(const Address& peer, Time now) {
  if (!relay_pool_ && !has_other_direct_paths(peer)) return;
  auto& searches = peers_.searches();
  if (searches.empty()) next_deadline_ = kNever;
  const auto [entry, is_new] = searches.try_emplace(peer);
  Search& search = entry->second;
  search.probed_at = now;
  if (!is_new) return;
  search.since = search.won_at = now;
  search.first_patience = patience(now);
  search.next_relay = static_cast<std::uint32_t>(random_.next());
  heed_neighbours(peer, search, now);
  const Duration most = std::clamp(until_hurry(peer, now), kLeastPatience, kLongestMachineSilence);
  schedule(search, search.candidate ? now : now + std::min(search.first_patience, most));
}

bool PathSearch::neighbours_take_detour(const Address& peer, Time now) const {
  const auto answer = notes_.last_answer(machine_of(peer), now);
  return answer && answer->relay != 0;
}

void PathSearch::heed_neighbours(const Address& peer, Search& search, Time now) {
  const auto answer = notes_.last_answer(machine_of(peer), now);
  if (!relay_pool_ || !answer || answer->relay == 0 || answer->relay == search.heeded_relay) return;
  const Path present = peers_.path_to(peer);
  // A detour that we are on may only be slow, so it is left by the usual rules.
  if (present.relayed && (short_name(present.next_hop) == answer->relay || now - search.since < patience(now))) return;
  search.heeded_relay = answer->relay;
  const std::optional<Address> relay = relay_pool_->find(answer->relay, now);
  if (!relay) return;
  search.candidate = {.path = {.next_hop = *relay, .relayed = true}};
  if (!present.relayed) search.wins = kWinsToMove - 1;
}

void PathSearch::end(const Address& peer, const Search& search, Time now) {
  const Duration mistake = std::min(2 * (now - search.since), kMostGrowthOfPatience * search.first_patience);
  if (!search.moved && mistake > notes_.patience(now)) {
    notes_.set_patience(std::min(mistake, options_.deadline / 4), now);
  }
  peers_.end_search(peer);
}

void PathSearch::answered(const Address& peer, Route* route, Time now) {
  if (const Search* search = peers_.search(peer)) end(peer, *search, now);
  const Machine machine = machine_of(peer);
  if (route == nullptr || !route->path.relayed) {
    notes_.note_answer(machine, {.at = now});
  } else if (const auto last = notes_.last_answer(machine, now);
             !last || last->relay != 0 || last->at < route->changed_at) {
    // While that machine answers others directly, only this session's flows are broken.
    notes_.note_answer(machine, {now, short_name(route->path.next_hop)});
  }
  if (route != nullptr && !route->path.same_ends({.next_hop = peer})) recheck(peer, *route, now);
}

bool PathSearch::responded(const Address& peer, const Path& path, Time sent, Time now) {
  notes_.note_answer(machine_of(path.relayed ? path.next_hop : peer), {.at = now});
  Search* search = peers_.search(peer);
  if (search == nullptr || !not_before(sent, search->since)) return false;
  if (!path.relayed && !search->moved && path == peers_.path_to(peer)) {
    // Only reliability's own probe renews the deadline, and its next may be far off if answers have seemed late.
    if (search->hurried && !client_.spares(peer, now)) client_.probe(peer);
    end(peer, *search, now);
    return true;  // The peer may be answering on another path than the reverse of ours, so it is told this one.
  }
  if (!not_before(sent, search->won_at)) return false;
  search->won_at = now + wire::kTick;
  search->guesses = 0;
  // Where answers are late, one guess after another can be answered before the first race is due. That proves nothing.
  // But once the search hurries, a needless move costs less than waiting for a race.
  const bool may_move = search->hurried || search->heeded_relay != 0 || sent >= search->present_tried_at;
  search->wins = std::min<int>(search->wins + 1, may_move ? kWinsToMove : kWinsToMove - 1);
  if (search->wins == kWinsToMove) {
    for (const Guess turn : {Guess::direct_trial, Guess::detour_trial}) notes_.rest(turn, kAllPeers);
    notes_.set_patience(notes_.patience(now) / 2, now);
    // A detour also wins while a path is only slow to open, which is no reason to spare a hub less.
    if (!path.relayed) notes_.note_proof(now);
    return true;
  }
  // A late response is a sign of overload, and the answer on the present path is then probably close behind it.
  search->candidate = {.path = path, .due = search->won_at + (now - sent), .round_trip = now - sent};
  schedule(*search, std::min(search->due, search->candidate->due));
  return false;
}

void PathSearch::ponged(const Address& process, Time now) {
  notes_.note_answer(machine_of(process), {.at = now});
  ++pongs_;
  last_ponged_ = process;
}

void PathSearch::run(Time now) {
  auto& searches = peers_.searches();
  // Reliability has stopped asking, so nothing waits for that peer.
  std::erase_if(searches, [&](const auto& each) { return now - each.second.probed_at > options_.deadline / 2; });
  most_sought_ = most_sought(searches);
  searches_with_lead_ = std::ranges::count_if(searches, [](const auto& each) { return has_lead(each.second); });
  next_deadline_ = kNever;
  for (auto& [peer, search] : searches) {
    if (now >= search.due) take_step(peer, search, now);
    next_deadline_ = std::min(next_deadline_, search.due);
  }
  // However many peers are silent, looking through them takes a small share of our time.
  if (!searches.empty()) next_deadline_ = std::max(next_deadline_, now + kPatiencePerProcess * std::ssize(searches));
}

void PathSearch::take_step(const Address& peer, Search& search, Time now) {
  const Duration to_spare = until_hurry(peer, now);
  search.hurried = to_spare <= Duration::zero();
  search.at_risk = to_spare < -options_.deadline / 4;
  const Duration wait = gap(search, now);
  search.due = now + random_.between(wait, wait * 5 / 4);
  heed_neighbours(peer, search, now);
  // A path that has just proved itself is the best guess, and only reliability's own probe renews the deadline.
  if (search.moved && search.hurried) client_.probe(peer);
  const bool may_race = search.candidate && now >= search.candidate->due;
  if (may_race && search.candidate->tries_left != 0) {
    --search.candidate->tries_left;
    race(peer, search, now);
  } else {
    // Guesses are scarce where many peers are silent, and there is no time to wait for one to meet the candidate again.
    // One that has never responded to us has no round trip to pace its races, so it is left to the guesses.
    if (may_race && search.hurried && search.candidate->round_trip != Duration::zero() &&
        search.candidate->path != peers_.path_to(peer) && !client_.spares(peer, now))
      race(peer, search, now);
    guess(peer, search, now);
  }
  if (search.candidate && search.candidate->tries_left != 0) {
    search.due = std::min(search.due, std::max(search.candidate->due, now + wait));
  }
  if (!search.hurried) search.due = std::min(search.due, now + std::max(to_spare, kLeastPatience));
}

void PathSearch::race(const Address& peer, Search& search, Time now) {
  SENNIT_ASSERT(search.candidate);
  Search::Candidate& candidate = *search.candidate;
  candidate.due = now + 2 * candidate.round_trip;
  // A neighbour has run the races for a candidate that has yet to respond to us.
  if (candidate.round_trip != Duration::zero()) {
    // A relay may pass challenges and drop data, so only reliability's own probe can clear a detour.
    if (const Path present = peers_.path_to(peer); present.relayed || search.moved) {
      client_.probe(peer);
    } else {
      challenge(peer, search, present, Step::challenge, now);
    }
    // Most silences are false alarms, which the present path alone can end at half the cost.
    if (search.present_tried_at == kNever) {
      search.present_tried_at = now;
      return;
    }
  }
  challenge(peer, search, candidate.path, Step::challenge, now);
}

void PathSearch::guess(const Address& peer, Search& search, Time now) {
  // One lost probe says little about a path, however long ago it left.
  if (search.probed_at == search.since && !search.hurried && !paths_are_breaking(now)) return;
  // A peer that is behind has no time to read guesses, and we know why it is silent. But while its machine vouches for
  // it, a search for our own path is not at risk, however long it has lasted.
  if (!search.at_risk && now - search.since <= options_.deadline && client_.spares(peer, now)) return;
  const Time direct_from = search.hurried ? now : search.since + patience(now);
  const Time detour_from = detours_from(peer, search, now);
  search.due = std::max(search.due, std::min(direct_from, detour_from));
  search.detours_turn = !search.detours_turn;
  const auto detour = [&] { return now >= detour_from && try_detour(peer, search, now); };
  if (search.detours_turn && detour()) return;
  if (now >= direct_from && try_direct(peer, search, now)) return;
  if (!search.detours_turn) detour();
}

bool PathSearch::may_guess(const Address& peer, Guess turn, std::uint64_t subject, Duration gap, const Search& search,
                           Time now) {
  // In a small job there are too few to guess for it to matter.
  const Duration usual = std::min(2 * kTrialGapPerProcess * options_.job_size(), kGuessGap);
  const Duration quick = std::max(kLeastPatience / 2, search.at_risk ? Duration::zero() : usual / kGuessesAtOnce);
  const Duration pace = is_quick(search) ? quick : usual, wait = client_.queueing_delay(peer, now);
  // Where a queue makes guesses scarce, the many searches for a dead machine's processes would take them all.
  const bool gets_half = wait > pace && machine_of(peer) == most_sought_;
  const std::uint64_t half = ~static_cast<std::uint64_t>(machine_of(peer));
  return notes_.take_turn(turn, subject, gap, now) &&
         (!gets_half || notes_.take_turn(turn, half, 2 * wait, now, kGuessesAtOnce)) &&
         notes_.take_turn(turn, kAllPeers, std::max({pace, wait, spacing(1)}), now, kGuessesAtOnce);
}

bool PathSearch::try_direct(const Address& peer, Search& search, Time now) {
  const Path present = peers_.path_to(peer), default_path{.next_hop = peer};
  if (present == default_path && !has_other_direct_paths(peer)) return false;
  // The peer may be a hub that the whole job waits for, and nobody stands between to count these.
  Duration turn = kTrialGapPerProcess * options_.job_size();
  if (paths_are_breaking(now)) turn = std::min(turn, (now - search.since) / kTrialsPerSilence);
  if (!may_guess(peer, Guess::direct_trial, AddressHash{}(peer), turn, search, now)) return false;
  // Now and then a known path is tried again: loss may hide that a candidate works, and a firewall may pass no other
  // than the default one. The flow on which the peer is known to get through may have broken since.
  const std::uint64_t lot = random_.below(4);
  Path path = default_path;
  if (lot == 0 && search.candidate && !search.candidate->path.relayed) {
    path = search.candidate->path;
  } else if (lot != 1 || present == default_path) {
    path = direct_trial(peer, present.relayed ? default_path : present, ++search.direct_trials);
    if (lot != 2) path.reply_flow = search.flow_that_arrives.value_or(path.reply_flow);
  }
  challenge(peer, search, path, Step::search, now);
  return true;
}

bool PathSearch::try_detour(const Address& peer, Search& search, Time now) {
  SENNIT_ASSERT(relay_pool_ != nullptr);
  const auto machine = static_cast<std::uint64_t>(machine_of(peer));
  if (!may_guess(peer, Guess::detour_trial, machine, gap(search, now) / 2, search, now)) return false;
  const Path present = peers_.path_to(peer);
  // A detour loses twice as much as a direct path, so the one that we are on may well be sound.
  if (present.relayed && search.hurried) client_.probe(peer);
  if (const std::optional<Address> live = live_relay(peer, search, now))
    challenge(peer, search, {.next_hop = *live, .relayed = true}, Step::challenge, now);
  // A relay that has served once is likelier to serve than any other, although loss may have hidden that in the races.
  const std::optional<Address> served = relay_that_served(search, present);
  const bool again = served && random_.chance(0.5);
  const auto relay =
      again ? served : relay_pool_->draw(peer, present.next_hop, search.next_relay++, search.hurried, now);
  if (!relay) return false;
  challenge(peer, search, {.next_hop = *relay, .relayed = true}, Step::search, now);
  if (!search.has_pinged) search.pings_before = pings_, search.pongs_before = pongs_;
  // Among many machines some relay runs, and under overload pings would only add to it.
  const bool counts_relays = !again && pongs_ - search.pongs_before < kPongsOfLiveRelays &&
                             relay_pool_->machines(now) < kPongsOfLiveRelays && !client_.overloaded(now);
  if (counts_relays) ++pings_, search.has_pinged = true;
  if (counts_relays || relay_pool_->needs_spares(now))
    sender_.send_step(*relay, peers_.direct_path_to(*relay, now), now, Step::ping);
  return true;
}

std::optional<Address> PathSearch::live_relay(const Address& peer, const Search& search, Time now) {
  if (!relays_seem_dead(search) || pongs_ == search.pongs_before) return std::nullopt;
  if (last_ponged_.ip == peer.ip || last_ponged_ == peers_.path_to(peer).next_hop) return std::nullopt;
  return relay_pool_->find(short_name(last_ponged_), now);
}

void PathSearch::challenge(const Address& peer, Search& search, const Path& path, Step step, Time now) {
  ++statistics_.path_trials;
  search.trying = true;
  if (step == Step::search) ++search.guesses;
  sender_.send_step(peer, path, now, step);
}

// Until the peer has listed its adapters, a port there may be anybody's. But a trial holds nothing of a session, and
// only the peer can respond to it.
std::vector<Path> PathSearch::ends_to_try(const Address& peer) const {
  if (!peers_.adapters_of(peer).empty()) return peers_.direct_paths_to(peer);
  std::vector<Address> theirs = likely_adapters(peer);
  if (theirs.empty()) theirs = adapters_numbered_like(options_.interfaces, peer);
  theirs.insert(theirs.begin(), peer);
  return peers_.adapter_pairs().paths_to(peer, theirs);
}

// Each direction's flow fails on its own, so in time every flow of ours is paired with every flow of the peer's.
Path PathSearch::direct_trial(const Address& peer, const Path& present, std::size_t number) const {
  const std::vector<Path> ends = ends_to_try(peer);
  const auto found = std::ranges::find_if(ends, [&](const Path& each) { return each.same_ends(present); });
  Path path = ends[((found != ends.end() ? found - ends.begin() : 0) + number) % ends.size()];
  const std::size_t flows = options_.flows;
  const std::size_t lap = number / ends.size();
  path.flow = static_cast<std::uint8_t>((present.flow + lap) % flows);
  path.reply_flow = static_cast<std::uint8_t>((present.reply_flow + lap + lap / flows) % flows);
  return path;
}

// Only an answer sets this off, so it adds nothing to what a silent peer is sent.
void PathSearch::recheck(const Address& peer, Route& route, Time now) {
  if (now < route.recheck_at) return;
  route.recheck_at = now + std::min(std::max(now - route.changed_at, patience(now)), kLongestMachineSilence);
  // A cut that heals gives back the default path. Where only flows are broken, it never comes back.
  const Path default_path{.next_hop = peer};
  const unsigned number = route.rechecks++;
  sender_.send_step(peer, number % 2 == 0 ? default_path : direct_trial(peer, default_path, number / 2 + 1), now,
                    Step::challenge);
}

}  // namespace sennit::paths
