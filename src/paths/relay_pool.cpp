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

std::optional<Address> RelayPool::draw(const Address& peer, const Address& avoid, std::uint32_t number,
                                       MachineNotes& notes, Time now) {
  std::vector<const Processes*> all, heard;
  for (const Processes& processes : members(now)) {
    const Address& first = processes.front();
    if (first.ip == peer.ip || (processes.size() == 1 && first == avoid)) continue;
    all.push_back(&processes);
    const auto answer = notes.last_answer(machine_of(first), now);
    const bool answered = answer && answer->relay == 0 && now - answer->at < kKnowledgeHoldsFor;
    if (answered && first.ip != avoid.ip) heard.push_back(&processes);
  }
  if (all.empty()) return std::nullopt;
  // Every other draw is blind, since only a trial opens the path to a relay that has never answered.
  const bool alternates = !heard.empty() && heard.size() < all.size();
  const std::vector<const Processes*>& machines = alternates && number % 2 == 1 ? heard : all;
  const std::uint32_t place = alternates ? number / 2 : number;
  const Processes& processes = *machines[place % machines.size()];
  const std::size_t lap = place / machines.size();
  return processes[(lap + (processes[lap % processes.size()] == avoid ? 1 : 0)) % processes.size()];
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
