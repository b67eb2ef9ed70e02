#include "base/machine_adapters.hpp"

#include <algorithm>

#include "base/fork.hpp"

namespace sennit {
namespace {

// It is never destroyed, since progress threads outlive `main`. `ForksHeldOff` is its lock, so a child finds it whole.
constinit MachineAdapters* known = nullptr;

/// Returns `ip + (to - from)`, with each read as a number.
Ip shifted(Ip ip, const Ip& from, const Ip& to) {
  int carry = 0;
  for (std::size_t i = ip.size(); i-- != 0; carry >>= 8) {
    carry += ip[i] + to[i] - from[i];
    ip[i] = static_cast<std::uint8_t>(carry);
  }
  return ip;
}

}  // namespace

void add_adapters(std::vector<Ip>& list, std::span<const Ip> more) {
  for (const Ip& ip : more) {
    if (list.size() < kMostAdapters && std::ranges::find(list, ip) == list.end()) list.push_back(ip);
  }
}

void note_adapters(const MachineAdapters& machines) {
  if (machines.empty()) return;
  const ForksHeldOff locked;
  if (known == nullptr) known = new MachineAdapters;
  for (const auto& [first, others] : machines) known->insert_or_assign(first, others);
}

std::vector<Address> likely_adapters(const Address& endpoint) {
  std::vector<Address> addresses;
  const ForksHeldOff locked;
  if (known == nullptr || !known->contains(endpoint.ip)) return addresses;
  for (const Ip& ip : known->at(endpoint.ip)) addresses.push_back({ip, endpoint.port});
  return addresses;
}

std::vector<Address> adapters_numbered_like(std::span<const Interface> own, const Address& endpoint) {
  std::vector<Address> addresses;
  for (std::size_t i = 1; i < own.size(); ++i) {
    const Ip ip = shifted(endpoint.ip, own[0].address.ip, own[i].address.ip);
    if (own[i].subnet_contains(Address{ip})) addresses.push_back({ip, endpoint.port});
  }
  return addresses;
}

}  // namespace sennit
