#include "paths/relay_pool.hpp"

#include <map>

namespace sennit::paths {
namespace {

// If a quarter of all relays serve a given pair, as halfway through a cold start, one pair in 10^8 has none.
constexpr std::size_t kMostMachines = 64;
constexpr std::size_t kMostProcesses = 16;
// The application may have inserted or replaced addresses since, and a path to a machine may have closed.
constexpr Duration kKnowledgeHoldsFor = std::chrono::seconds(5);

}  // namespace

const std::vector<RelayPool::Processes>& RelayPool::members(Time now) {
  if (!members_.empty() && now - elected_at_ < kKnowledgeHoldsFor) return members_;
  elected_at_ = now;
  std::map<std::uint64_t, Processes> lowest;
  directory_.for_each([&](const Address& address) {
    const std::uint64_t rank = mix(static_cast<std::uint64_t>(machine_of(address)) ^ job_salt_);
    if (address.ip == own_.ip || (lowest.size() == kMostMachines && rank > lowest.rbegin()->first)) return;
    if (Processes& processes = lowest[rank]; processes.size() < kMostProcesses) processes.push_back(address);
    if (lowest.size() > kMostMachines) lowest.erase(std::prev(lowest.end()));
  });
  members_.clear();
  for (auto& [rank, processes] : lowest) members_.push_back(std::move(processes));
  return members_;
}

std::optional<Address> RelayPool::draw(const Address& peer, const Address& avoid, MachineNotes& notes, Random& random,
                                       Time now) {
  // Every other draw is blind, since only a trial opens the path to a relay that has never answered.
  const bool prefers_heard = random.chance(0.5);
  std::optional<Address> best;
  std::tuple<bool, bool, std::uint64_t> best_merit;
  for (const Processes& processes : members(now)) {
    const Address& relay = processes[random.below(processes.size())];
    if (relay.ip == peer.ip) continue;
    const auto answer = notes.last_answer(machine_of(relay), now);
    const bool heard = answer && answer->relay == 0 && now - answer->at < kKnowledgeHoldsFor;
    const std::tuple merit(relay.ip != avoid.ip, prefers_heard && heard, random.next());
    if (best && merit <= best_merit) continue;
    best = relay;
    best_merit = merit;
  }
  return best;
}

std::optional<Address> RelayPool::find(std::uint16_t name, Time now) {
  for (const Processes& processes : members(now)) {
    for (const Address& relay : processes) {
      if (short_name(relay) == name) return relay;
    }
  }
  return std::nullopt;
}

}  // namespace sennit::paths
