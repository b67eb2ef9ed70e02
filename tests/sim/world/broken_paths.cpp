#include "sim/world/broken_paths.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace sennit::sim {
namespace {

enum Purpose : std::uint8_t { cut, opening, first_flow };

std::uint64_t joined(std::uint32_t first, std::uint32_t second) { return std::uint64_t{first} << 32 | second; }

}  // namespace

double BrokenPaths::draw(std::uint64_t purpose, std::uint32_t first_host, std::uint32_t second_host) const {
  return Random(mix(mix(faults_.seed) + purpose) ^ joined(first_host, second_host)).fraction();
}

bool BrokenPaths::drops(std::uint32_t from_host, std::uint32_t to_host, std::uint8_t rail, std::uint64_t flow,
                        Time now) const {
  if (now < begin_ || now - begin_ >= faults_.last_for) return false;
  if (faults_.unplugged_rail == rail && (from_host == 0 || to_host == 0)) return true;
  if (faults_.broken_flows > 0 && draw(first_flow + flow, from_host, to_host) < faults_.broken_flows) return true;
  if (faults_.cut_pairs == 0 || (faults_.one_way && from_host > to_host)) return false;
  return draw(cut, std::min(from_host, to_host), std::max(from_host, to_host)) < faults_.cut_pairs;
}

Time BrokenPaths::use(std::uint32_t host, std::uint32_t other, Time now) {
  if (faults_.longest_opening == Duration::zero()) return Time{};
  const auto [entry, is_new] = tunnels_.try_emplace(joined(host, other));
  Tunnel& tunnel = entry->second;
  if (is_new || now - std::max(tunnel.used, tunnel.opens) > faults_.idle_close) {
    const double share = draw(opening, std::min(host, other), std::max(host, other));
    tunnel.opens = now + std::chrono::duration_cast<Duration>(faults_.longest_opening * share);
  }
  tunnel.used = now;
  return tunnel.opens;
}

}  // namespace sennit::sim
