#include "paths/reachability.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// Longer than the gap between the queries that keep a path to a relay open, even if one is lost.
constexpr Duration kHeardFor = 25s;
constexpr Duration kSuspectFor = 2s;
// Bits cannot be taken out of a filter, so it is built afresh at this age.
constexpr Duration kFilterLife = 100ms;
constexpr std::size_t kMostMachines = 4096;
constexpr std::size_t kLeastFilterBytes = 32, kFilterBytesPerMachine = 2;
constexpr int kHashes = 3;
static_assert(Reachability::kMostFilterBytes <= wire::Envelope::kMostBodyBytes);

struct Bit {
  std::size_t index;
  std::byte mask;
};

Bit bit_for(Machine machine, std::uint64_t salt, int hash, std::size_t filter_bytes) {
  const std::uint64_t bit = mix(static_cast<std::uint64_t>(machine) + mix(salt + hash)) % (filter_bytes * 8);
  return {bit / 8, std::byte{1} << (bit % 8)};
}

}  // namespace

void Reachability::heard(Machine machine, Time now) {
  if (const auto found = heard_at_.find(machine); found != heard_at_.end()) {
    found->second = now;
  } else if (heard_at_.size() < kMostMachines) {
    heard_at_.emplace(machine, now);
    if (!filter_.empty()) add_to_filter(machine);
  }
}

void Reachability::lost(Machine machine, Time now) {
  heard_at_.erase(machine);
  if (suspects_.size() < kMostMachines) suspects_[machine].lost_at = now;
}

void Reachability::answered(Machine machine, Time now) {
  if (const auto found = suspects_.find(machine); found != suspects_.end()) found->second.answered_at = now;
}

bool Reachability::answered_since(Machine machine, Time since) const {
  const auto found = suspects_.find(machine);
  return found != suspects_.end() && found->second.answered_at >= since;
}

bool Reachability::hears(Machine machine, Time now) const {
  const auto found = heard_at_.find(machine);
  return found != heard_at_.end() && now - found->second < kHeardFor;
}

ConstBytes Reachability::filter(Time now) {
  if (now >= filter_expires_) {
    filter_.assign(std::clamp(heard_at_.size() * kFilterBytesPerMachine, kLeastFilterBytes, kMostFilterBytes), {});
    for (const auto& [machine, at] : heard_at_) add_to_filter(machine);
    filter_expires_ = now + kFilterLife;
  }
  return filter_;
}

void Reachability::add_to_filter(Machine machine) {
  for (int hash = 0; hash < kHashes; ++hash) {
    const Bit bit = bit_for(machine, salt_, hash, filter_.size());
    filter_[bit.index] |= bit.mask;
  }
}

bool Reachability::filter_contains(ConstBytes filter, const Address& its_author, Machine machine) {
  if (filter.empty()) return false;
  for (int hash = 0; hash < kHashes; ++hash) {
    const Bit bit = bit_for(machine, AddressHash{}(its_author), hash, filter.size());
    if ((filter[bit.index] & bit.mask) == std::byte{}) return false;
  }
  return true;
}

void Reachability::expire(Time now) {
  std::erase_if(suspects_, [&](const auto& entry) { return now - entry.second.lost_at >= kSuspectFor; });
  std::erase_if(heard_at_, [&](const auto& entry) { return now - entry.second >= kHeardFor; });
}

}  // namespace sennit::paths
