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

/// The index in `others` of the adapter to pair with ours at index `place`: the one with the longest common prefix.
/// Within one subnet, where the last bits differ by chance, it goes by the index.
std::size_t best_match(const Address& address, std::size_t place, std::span<const Address> others) {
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

bool AdapterExchange::should_announce(Time now) {
  if (now < announce_at_) return false;
  announce_at_ = now + kFirstRepeat * (1 << std::min(announcements_++, kMostDoublings));
  return true;
}

void AdapterExchange::take_list(ConstBytes list, bool has_ours) {
  theirs_.resize(std::min(list.size() / kAddressBytes, AdapterPairs::kMostAdapters));
  wire::Reader reader(list.data());
  for (Address& address : theirs_) address = reader.get_address();
  if (has_ours) announce_at_ = kNever;
}

std::vector<Path> AdapterPairs::paths_to(const Address& peer, std::span<const Address> theirs) const {
  std::vector<Path> paths{{.next_hop = peer}};
  if (!pairs_several_with(theirs)) return paths;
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
