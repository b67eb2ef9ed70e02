#include "sim/survival/write_off_checker.hpp"

#include <utility>

#include "job/membership/agreement.hpp"
#include "sennit/settings.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;
using membership::Member;

constexpr Duration kStep = 50ms, kHarmlessOutage = 5s, kOutageOfLostHost = 5300ms;
constexpr Duration kReconnection = 2s;  // Outages that are closer than this count as one.

}  // namespace

void WriteOffChecker::cut(std::uint32_t from_host, std::uint32_t to_host, Time begin, Time end) {
  cuts_.emplace_back(Span{begin, end}, from_host, to_host);
  first_fault_ = std::min(first_fault_, begin);
}

void WriteOffChecker::paused(const Member& member, Time begin, Time end) {
  pauses_.emplace_back(Span{begin, end}, member);
  first_fault_ = std::min(first_fault_, begin);
}

void WriteOffChecker::lossy(std::uint32_t host, Time begin, Time end) {
  lossy_.emplace_back(Span{begin, end}, host);
  first_fault_ = std::min(first_fault_, begin);
}

WriteOffChecker::Quorum WriteOffChecker::quorum_at(Time time, const membership::View& view,
                                                   const membership::SlotSet& lost, bool at_worst) const {
  const std::uint32_t hosts = topology_.hosts;
  std::vector<membership::SlotSet> awake(hosts);
  std::vector<bool> passes_news(hosts, !at_worst);
  for (const Member& member : view.members) {
    const auto stops_it = [&](const auto& stop) { return stop.first.holds(time) && stop.second == member; };
    if (std::ranges::any_of(pauses_, stops_it)) continue;
    const std::uint32_t host = topology_.host_of(topology_.node_at(member.monitor));
    awake[host].append(member.slot);
    if (std::ranges::none_of(exits_, stops_it)) passes_news[host] = true;
  }
  std::vector<std::vector<bool>> apart(hosts, std::vector<bool>(hosts));
  for (const auto& [span, from, to] : cuts_) {
    if (span.holds(time)) apart[from][to] = apart[to][from] = true;
  }
  for (const auto& [span, host] : lossy_) {
    for (std::uint32_t other = 0; at_worst && span.holds(time) && other < hosts; ++other)
      apart[host][other] = apart[other][host] = true;
  }
  std::vector<bool> visited(hosts);
  for (std::uint32_t first = 0; first < hosts; ++first) {
    if (!passes_news[first]) continue;
    membership::SlotSet side = std::exchange(awake[first], {});
    for (std::vector<std::uint32_t> reached(side.empty() ? 0 : 1, first); !reached.empty();) {
      const std::uint32_t host = reached.back();
      reached.pop_back();
      for (std::uint32_t other = 0; other < hosts; ++other) {
        if (apart[host][other] || visited[other] || (at_worst && awake[other].empty())) continue;
        visited[other] = true;
        side |= std::exchange(awake[other], {});
        if (passes_news[other]) reached.push_back(other);
      }
    }
    if (membership::is_quorum(view, side)) return !(side & lost).empty() ? Quorum::with_it : Quorum::without_it;
  }
  return Quorum::none;
}

bool WriteOffChecker::were_away(const membership::View& view, const membership::SlotSet& lost, Duration least,
                                Time now) const {
  Time outage_began{}, last_away{};
  Duration missed{};
  for (Time time = first_fault_; time <= now; time += kStep) {
    const Quorum at_best = quorum_at(time, view, lost, false);
    const Quorum at_worst = quorum_at(time, view, lost, true);
    if (at_worst == Quorum::with_it) continue;
    if (time - last_away > kReconnection) std::tie(outage_began, missed) = std::pair(time, Duration::zero());
    last_away = time;
    // Where it depends on a lossy link or a detour, there may or may not be a quorum without it.
    if (at_worst == Quorum::without_it || at_best != Quorum::none) missed += kStep;
    if (time + kStep - outage_began >= least && missed > kHarmlessOutage) return true;
  }
  return false;
}

void WriteOffChecker::check(const membership::View& view, const Member& lost, Time now) const {
  if (were_away(view, membership::SlotSet::of(lost.slot), Settings().peer_timeout, now)) return;
  membership::SlotSet host;
  for (const Member& member : view.members) {
    if (member.shares_machine(lost)) host.append(member.slot);
  }
  if (host.size() > 1 && were_away(view, host, kOutageOfLostHost, now)) return;
  throw Violation("survival-write-off", "slot {}.{} was written off, though no quorum has missed it for long",
                  lost.slot, lost.incarnation);
}

}  // namespace sennit::sim
