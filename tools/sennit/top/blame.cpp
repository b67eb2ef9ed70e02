#include "top/blame.hpp"

#include <algorithm>
#include <vector>

namespace sennit::tool {
namespace {

/// The two ends of a transfer, or twice a rank that is not waiting.
using Cause = std::array<Address, 2>;
/// The cause of a wait for any peer. It adds no blame, since each busy rank has its own.
constexpr Cause kAnyBusyRank{};

struct Rank;

struct Waiter {
  Rank* rank;
  std::size_t place;  ///< Of this wait among that rank's. Its latest has 0.
};

struct Rank {
  Address address;
  wire::RankSample sample;
  std::vector<Waiter> waiters{};
  std::optional<Cause> cause{};
};

/// Lists each rank's waiters, and finds the ranks that are a cause themselves.
void link(std::vector<Rank>& ranks) {
  std::map<Address, Rank*> owners;
  for (Rank& rank : ranks) {
    for (const std::uint16_t port : rank.sample.other_ports) owners.try_emplace({rank.address.ip, port}, &rank);
    owners[rank.address] = &rank;
    if (rank.sample.port == 0) owners[{rank.address.ip}] = &rank;
  }
  // A port that no sample lists belongs to a rank of that machine which has never answered, if there is one.
  const auto owner_of = [&](const Address& address) -> Rank* {
    auto found = owners.find(address);
    if (found == owners.end()) found = owners.find({address.ip});
    return found != owners.end() ? found->second : nullptr;
  };
  for (Rank& rank : ranks) {
    const wire::RankSample& sample = rank.sample;
    Rank* const first = owner_of(sample.waits_for);
    if (sample.is_waiting == 0) {
      rank.cause = {rank.address, rank.address};
    } else if (sample.is_transferring != 0 && first != nullptr && first->sample.is_waiting != 0) {
      rank.cause = {rank.address, first->address};
    } else {
      if (first != nullptr) first->waiters.push_back({&rank, 0});
      for (std::size_t i = 0; i < sample.also_waits_for.size(); ++i) {
        if (Rank* const other = owner_of(sample.also_waits_for[i])) other->waiters.push_back({&rank, i + 1});
      }
    }
  }
}

/// Hands each cause back along the waits. As in Prim's algorithm, the wait with the lowest place is always taken next.
void spread_causes(std::vector<Rank>& ranks) {
  std::multimap<std::size_t, std::pair<Rank*, Cause>> offers;
  const auto offer_to_waiters = [&](const Rank& rank) {
    if (!rank.cause) return;
    for (const Waiter& waiter : rank.waiters) offers.insert({waiter.place, {waiter.rank, *rank.cause}});
  };
  for (const Rank& rank : ranks) offer_to_waiters(rank);
  while (!offers.empty()) {
    const auto [rank, cause] = offers.extract(offers.begin()).mapped();
    if (rank->cause) continue;
    rank->cause = cause;
    offer_to_waiters(*rank);
  }
}

}  // namespace

std::map<Address, Blame> share_blame(const std::map<Address, wire::RankSample>& samples,
                                     const std::set<Address>& ended) {
  std::vector<Rank> ranks;
  ranks.reserve(samples.size());
  for (const auto& [address, sample] : samples) ranks.push_back({address, sample});
  link(ranks);
  spread_causes(ranks);
  const bool some_are_busy = std::ranges::any_of(
      ranks, [&](const Rank& rank) { return rank.sample.is_waiting == 0 && !ended.contains(rank.address); });
  for (Rank& rank : ranks) {
    if (!rank.cause && rank.sample.may_wait_for_anybody != 0 && some_are_busy) rank.cause = kAnyBusyRank;
  }
  spread_causes(ranks);
  for (Rank& rank : ranks) {
    if (!rank.cause && rank.sample.is_starved != 0) rank.cause = {rank.address, rank.address};
  }
  spread_causes(ranks);
  const bool anybody_may_be_awaited = std::ranges::any_of(
      ranks, [](const Rank& rank) { return rank.sample.is_waiting != 0 && rank.sample.may_wait_for_anybody != 0; });
  std::map<Address, Blame> shares;
  for (const Rank& rank : ranks) {
    shares[rank.address].is_awaited = !rank.waiters.empty();
    const bool is_unneeded = rank.sample.is_waiting == 0 && rank.waiters.empty() &&
                             (!anybody_may_be_awaited || ended.contains(rank.address));
    if (!rank.cause || rank.cause == kAnyBusyRank || is_unneeded) continue;
    for (const Address& end : *rank.cause) shares[end].share += 0.5 / double(ranks.size());
  }
  return shares;
}

}  // namespace sennit::tool
