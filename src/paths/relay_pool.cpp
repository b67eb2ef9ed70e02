#include "paths/relay_pool.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace sennit::paths {
namespace {

// If a quarter of all relays serve a given pair, as halfway through a cold start, one pair in 10^8 has none.
constexpr std::size_t kMostMachines = 64;
// The peer's, and three more. Each further one would let more trials through to a machine that is only overloaded.
constexpr std::size_t kKnownMachines = 4;
constexpr std::size_t kMostProcesses = 16;
// The application may have inserted or replaced addresses since, and a path to a machine may have closed.
constexpr Duration kKnowledgeHoldsFor = std::chrono::seconds(5);

/// The machines of the lowest ranks among those that it is offered.
class Lowest {
 public:
  explicit Lowest(std::size_t most) : most_(most) {}

  bool has_room_for(std::uint64_t rank) const { return machines.size() < most_ || rank <= machines.rbegin()->first; }
  void add(std::uint64_t rank, const Address& address) {
    if (auto& processes = machines[rank]; processes.size() < kMostProcesses) processes.push_back(address);
    if (machines.size() > most_) machines.erase(std::prev(machines.end()));
  }

  std::map<std::uint64_t, std::vector<Address>> machines;

 private:
  std::size_t most_;
};

/// Consecutive places go round the machines, and round the processes of each.
Address in_turn(const std::vector<const std::vector<Address>*>& machines, std::uint32_t place, const Address& avoid) {
  const std::vector<Address>& processes = *machines[place % machines.size()];
  const std::size_t lap = place / machines.size();
  return processes[(lap + (processes[lap % processes.size()] == avoid ? 1 : 0)) % processes.size()];
}

bool can_serve(const std::vector<Address>& processes, const Address& peer, const Address& avoid) {
  return processes.front().ip != peer.ip && (processes.size() > 1 || processes.front() != avoid);
}

}  // namespace

void RelayPool::elect(Time now) {
  if (!members_.empty() && now - elected_at_ < kKnowledgeHoldsFor) return;
  elected_at_ = now;
  Lowest of_all(kMostMachines), of_known(kKnownMachines);
  decltype(Address::ip) last_ip{};
  std::size_t in_a_row = 0;
  directory_.for_each([&](const Address& address) {
    in_a_row = std::exchange(last_ip, address.ip) == address.ip ? in_a_row + 1 : 1;
    if (address.ip == own_.ip || in_a_row > kMostProcesses) return;
    const Machine machine = machine_of(address);
    const std::uint64_t rank = mix(static_cast<std::uint64_t>(machine) ^ job_salt_);
    if (of_all.has_room_for(rank)) of_all.add(rank, address);
    if (of_known.has_room_for(rank) && notes_.last_answer(machine, now)) of_known.add(rank, address);
  });
  forget();
  for (auto& [rank, processes] : of_known.machines) {
    if (!of_all.machines.contains(rank)) spares_.push_back(std::move(processes));
  }
  for (auto& [rank, processes] : of_all.machines) members_.push_back(std::move(processes));
}

bool RelayPool::needs_spares(Time now) {
  elect(now);
  const auto has_answered = [&](const Processes& member) {
    return notes_.last_answer(machine_of(member.front()), now).has_value();
  };
  return !spares_.empty() && std::cmp_less(std::ranges::count_if(members_, has_answered), kKnownMachines);
}

std::optional<Address> RelayPool::draw(const Address& peer, const Address& avoid, std::uint32_t number, bool hurried,
                                       Time now) {
  const bool with_spares = needs_spares(now) && hurried;
  std::vector<const Processes*> spares, all, heard;
  for (const Processes& processes : spares_) {
    if (with_spares && can_serve(processes, peer, avoid)) spares.push_back(&processes);
  }
  if (!spares.empty()) {
    if (number % 2 == 1) return in_turn(spares, number / 2, avoid);
    number /= 2;
  }
  for (const Processes& processes : members_) {
    if (!can_serve(processes, peer, avoid)) continue;
    all.push_back(&processes);
    const Address& first = processes.front();
    const auto answer = notes_.last_answer(machine_of(first), now);
    const bool answered = answer && answer->relay == 0 && now - answer->at < kKnowledgeHoldsFor;
    if (answered && first.ip != avoid.ip) heard.push_back(&processes);
  }
  if (all.empty()) return std::nullopt;
  // Every other draw is blind, since only a trial opens the path to a relay that has never answered.
  const bool alternates = !heard.empty() && heard.size() < all.size();
  return in_turn(alternates && number % 2 == 1 ? heard : all, alternates ? number / 2 : number, avoid);
}

std::optional<Address> RelayPool::find(std::uint16_t name, Time now) {
  elect(now);
  for (const std::vector<Processes>* machines : {&members_, &spares_}) {
    for (const Processes& processes : *machines) {
      for (const Address& relay : processes) {
        if (short_name(relay) == name) return relay;
      }
    }
  }
  return std::nullopt;
}

std::size_t RelayPool::machines(Time now) {
  elect(now);
  return members_.size();
}

void RelayPool::forget() {
  members_ = decltype(members_)();
  spares_ = decltype(spares_)();
}

}  // namespace sennit::paths
