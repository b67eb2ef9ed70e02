#include "paths/adapter_pairs.hpp"

#include <algorithm>
#include <bit>

#include "wire/cursor.hpp"

namespace sennit::paths {
namespace {

constexpr std::size_t kAddressBytes = 18;
constexpr Duration kFirstRepeat = std::chrono::milliseconds(20);
constexpr int kMostDoublings = 8;

int common_prefix_bits(const Address& a, const Address& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a.ip, b.ip);
  const int whole = static_cast<int>(in_a - a.ip.begin()) * 8;
  return in_a == a.ip.end() ? whole : whole + std::countl_zero(static_cast<std::uint8_t>(*in_a ^ *in_b));
}

/// Adapters on one subnet differ only in their last bits, by chance. They are paired by their places in the lists.
std::size_t best_match(const Address& address, std::size_t place, const std::vector<Address>& others) {
  constexpr int kBitsOfSubnet = 128 - 8;
  const auto nearness = [&](std::size_t i) { return std::min(common_prefix_bits(address, others[i]), kBitsOfSubnet); };
  std::size_t best = place % others.size();
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (nearness(i) > nearness(best)) best = i;
  }
  return best;
}

}  // namespace

AdapterPairs::AdapterPairs(std::vector<Address> own) : own_(std::move(own)), list_(own_.size() * kAddressBytes) {
  wire::Writer writer(list_.data());
  for (const Address& address : own_) writer.put(address);
}

bool AdapterPairs::should_announce(const Address& peer, Time now) {
  if (own_.size() == 1) return false;
  Remote& remote = peers_[peer];
  if (now < remote.announce_at) return false;
  remote.announce_at = now + kFirstRepeat * (1 << std::min(remote.announcements++, kMostDoublings));
  return true;
}

void AdapterPairs::take_list(const Address& peer, ConstBytes list, bool has_ours) {
  const std::size_t count = std::min(list.size() / kAddressBytes, kMostAdapters);
  Remote& remote = peers_[peer];
  remote.adapters.resize(count);
  wire::Reader reader(list.data());
  for (Address& address : remote.adapters) address = reader.get_address();
  if (has_ours) remote.announce_at = kNever;
}

void AdapterPairs::new_session(const Address& peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second.announce_at = {};
  found->second.announcements = 0;
}

bool AdapterPairs::has_several(const Address& peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && own_.size() * found->second.adapters.size() > 1;
}

std::vector<Path> AdapterPairs::paths_to(const Address& peer) const {
  std::vector<Path> paths{{.next_hop = peer}};
  if (!has_several(peer)) return paths;
  const std::vector<Address>& theirs = peers_.find(peer)->second.adapters;
  const auto add = [&](std::size_t ours, std::size_t their) {
    const Path path{.next_hop = theirs[their], .adapter = static_cast<std::uint8_t>(ours)};
    const bool usable = own_[ours].is_ipv4() == theirs[their].is_ipv4();
    if (usable && std::ranges::find(paths, path) == paths.end()) paths.push_back(path);
  };
  for (std::size_t i = 0; i < own_.size(); ++i) add(i, best_match(own_[i], i, theirs));
  for (std::size_t i = 0; i < theirs.size(); ++i) add(best_match(theirs[i], i, own_), i);
  return paths;
}

}  // namespace sennit::paths
