#include "paths/relay_pool.hpp"

#include <algorithm>
#include <limits>
#include <map>

#include "paths/reachability.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// If a quarter of all relays serve a given pair, as halfway through a cold start, one pair in 10^8 finds none.
constexpr std::size_t kMostMembers = std::numeric_limits<RelayPool::Tried>::digits;
constexpr std::size_t kMostProcesses = 16;
constexpr std::size_t kFirstWidth = 4;
// If so many relays answer and none gets through, the peer is at fault and not the paths.
constexpr std::size_t kWidthIfAllAnswer = 8;

constexpr Duration kWantedFor = 2s;
constexpr Duration kRefreshWhenWanted = 1s;
// Queries that go unanswered are repeated at one overall rate, so a small pool is asked again sooner.
constexpr Duration kRetryPerMember = kRefreshWhenWanted / kMostMembers;
constexpr Duration kRefreshWhenInUse = 8s;
constexpr Duration kAnswerHoldsFor = 3 * kRefreshWhenInUse;
// The application may have inserted or replaced addresses since.
constexpr Duration kElectionHoldsFor = 5s;
// After so many unanswered queries another process of the machine is asked, in case the first has died.
constexpr int kQueriesForOneProcess = 2;

}  // namespace

bool RelayPool::Member::answers(Time now) const {
  return answered_at != Time{} && now - answered_at < kAnswerHoldsFor && unanswered < kQueriesForOneProcess;
}

bool RelayPool::Member::hears(Machine other) const { return Reachability::filter_contains(filter, address(), other); }

void RelayPool::elect(Time now) {
  elected_at_ = now;
  std::map<std::uint64_t, std::vector<Address>> lowest;
  // The n-th process of each machine asks the n-th of each member, so that each of those hears every machine.
  std::size_t ordinal = 0;
  directory_.for_each([&](const Address& address) {
    if (address.ip == own_.ip) {
      ordinal += address.port < own_.port ? 1 : 0;
      return;
    }
    const std::uint64_t rank = mix(static_cast<std::uint64_t>(machine_of(address)) ^ job_salt_);
    if (lowest.size() == kMostMembers && rank > lowest.rbegin()->first) return;
    if (std::vector<Address>& processes = lowest[rank]; processes.size() < kMostProcesses) processes.push_back(address);
    if (lowest.size() > kMostMembers) lowest.erase(std::prev(lowest.end()));
  });

  std::vector<Member> elected;
  elected.reserve(lowest.size());
  for (auto& [rank, processes] : lowest) {
    const Machine machine = machine_of(processes.front());
    Member* known = member_on(machine);
    const bool unchanged = known != nullptr && known->processes == processes;
    elected.push_back(unchanged ? std::move(*known) : Member{machine, std::move(processes), ordinal});
  }
  std::ranges::sort(elected, {}, [&](const Member& member) {
    return mix(static_cast<std::uint64_t>(member.machine) + AddressHash{}(own_));
  });
  members_ = std::move(elected);
  width_ = std::min(width_, members_.size());
}

void RelayPool::want(Duration silence, Time now) {
  if (elected_at_ == Time{} || now - elected_at_ >= kElectionHoldsFor) elect(now);
  // The only other machine is the one that is silent.
  if (members_.size() < 2) return;
  if (now >= wanted_until_) {
    next_round_ = now;
    patience_ = std::min(silence, kRefreshWhenWanted);
  }
  wanted_until_ = now + kWantedFor;
}

bool RelayPool::should_widen(Time now) const {
  const auto asked = std::span(members_).first(width_);
  const std::size_t answering = std::ranges::count_if(asked, [&](const Member& member) { return member.answers(now); });
  return (exhausted_ && width_ < kWidthIfAllAnswer) || 2 * answering <= width_;
}

void RelayPool::run(Time now, const std::function<void(const Address&)>& query) {
  if (now < next_round_) return;
  if (now >= std::max(wanted_until_, active_until_)) {
    members_ = std::vector<Member>();
    width_ = 0;
    elected_at_ = {};
    next_round_ = kNever;
    return;
  }
  const bool wanted = now < wanted_until_;
  const bool widens = wanted && width_ < members_.size() && should_widen(now);
  if (widens) width_ = std::min(std::max(2 * width_, kFirstWidth), members_.size());
  exhausted_ = false;

  // Only where many paths are silent does it change from second to second whom a member hears.
  const Duration refresh = wanted && width_ > kWidthIfAllAnswer ? kRefreshWhenWanted : kRefreshWhenInUse;
  const Duration retry = wanted ? std::max(patience_, kRetryPerMember * static_cast<int>(width_)) : kRefreshWhenInUse;
  for (Member& member : std::span(members_).first(width_)) {
    if (member.asked_at != Time{} && now - member.asked_at < (member.unanswered != 0 ? retry : refresh)) continue;
    // A machine that has never answered is likelier to be out of reach than to have lost that one process.
    const int queries_each = member.answered_at == Time{} ? 4 * kQueriesForOneProcess : kQueriesForOneProcess;
    if (member.unanswered != 0 && member.unanswered % queries_each == 0) ++member.turn;
    ++member.unanswered;
    member.asked_at = now;
    query(member.address());
  }
  const Duration gap = std::min(widens ? patience_ : retry, kRefreshWhenWanted);
  next_round_ = now + random_.between(gap, gap * 5 / 4);
  if (widens) patience_ = std::min(patience_ * 2, kRefreshWhenWanted);
}

void RelayPool::take_report(const Address& from, ConstBytes filter, Time now) {
  Member* member = member_on(machine_of(from));
  if (member == nullptr || filter.size() > Reachability::kMostFilterBytes) return;
  const auto process = std::ranges::find(member->processes, from);
  if (process == member->processes.end()) return;
  member->turn = process - member->processes.begin();
  member->answered_at = now;
  member->unanswered = 0;
  member->filter.assign(filter.begin(), filter.end());
}

std::optional<Address> RelayPool::choose(const Address& peer, Tried& tried, Time now) {
  const Machine target = machine_of(peer);
  const std::uint64_t pair = mix(AddressHash{}(own_)) ^ AddressHash {}(peer);
  std::optional<std::size_t> best;
  std::tuple<bool, bool, std::uint64_t> best_merit;
  for (std::size_t i = 0; i < width_; ++i) {
    const Member& member = members_[i];
    if (member.machine == target || !member.answers(now)) continue;
    const bool untried = (tried >> i & 1) == 0;
    const std::tuple merit(untried, member.hears(target), mix(pair + static_cast<std::uint64_t>(member.machine)));
    if (best && merit <= best_merit) continue;
    best = i;
    best_merit = merit;
  }
  if (!best) return std::nullopt;
  if (!std::get<0>(best_merit)) {
    tried = 0;
    exhausted_ = true;
    if (width_ < std::min(members_.size(), kWidthIfAllAnswer)) next_round_ = now;
  }
  tried |= Tried{1} << *best;
  return members_[*best].address();
}

bool RelayPool::knows_way_to(Machine machine, Time now) const {
  return std::ranges::any_of(std::span(members_).first(width_), [&](const Member& member) {
    return member.machine != machine && member.answers(now) && member.hears(machine);
  });
}

void RelayPool::suspect(const Address& relay) {
  Member* member = member_on(machine_of(relay));
  if (member == nullptr || member->address() != relay || member->unanswered >= kQueriesForOneProcess) return;
  member->unanswered = kQueriesForOneProcess;
  member->asked_at = {};
  next_round_ = {};
}

RelayPool::Member* RelayPool::member_on(Machine machine) {
  const auto found = std::ranges::find(members_, machine, &Member::machine);
  return found != members_.end() ? &*found : nullptr;
}

}  // namespace sennit::paths
