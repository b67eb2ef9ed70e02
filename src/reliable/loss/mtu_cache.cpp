#include "reliable/loss/mtu_cache.hpp"

#include <algorithm>

#include "reliable/loss/path_mtu.hpp"

namespace sennit::reliable {
namespace {

using Source = paths::MachineNotes::MtuSource;

// A black hole that is found a second time is no accident of heavy loss. This is RFC 8899's PMTU_RAISE_TIMER.
constexpr Duration kConfirmedFor = std::chrono::minutes(10);

}  // namespace

std::uint16_t MtuCache::packet_bytes(const Address& peer, std::uint16_t agreed_bytes, Time now) {
  const paths::Machine machine = paths::machine_of(peer);
  const auto known = [&](Source source, Duration lifetime) {
    return notes_.packet_bytes(machine, source, lifetime, now);
  };
  const std::optional<std::uint16_t> by_route = known(Source::route, PathMtu::kShrunkFor);
  for (const std::uint16_t limit :
       {by_route ? *by_route : ask_provider(peer, now), known(Source::black_hole, PathMtu::kShrunkFor).value_or(0),
        known(Source::confirmed_black_hole, kConfirmedFor).value_or(0)}) {
    if (limit >= ProviderLimits::least_packet_bytes) agreed_bytes = std::min(agreed_bytes, limit);
  }
  return agreed_bytes;
}

std::uint16_t MtuCache::ask_provider(const Address& peer, Time now) {
  const std::optional<std::size_t> known = provider_.path_packet_bytes(peer);
  if (!known) return 0;
  // Our own limit may come from a setting, and is then none for the machine's other processes.
  const auto limit =
      static_cast<std::uint16_t>(*known < own_bytes_ ? std::max(*known, ProviderLimits::least_packet_bytes) : 0);
  notes_.note_packet_bytes(paths::machine_of(peer), Source::route, limit, now);
  return limit;
}

void MtuCache::note_black_hole(const Address& peer, std::uint16_t bytes, Time now) {
  const paths::Machine machine = paths::machine_of(peer);
  const bool has_come_back = !notes_.packet_bytes(machine, Source::black_hole, PathMtu::kShrunkFor, now) &&
                             notes_.packet_bytes(machine, Source::black_hole, 2 * kConfirmedFor, now) == bytes;
  if (has_come_back) notes_.note_packet_bytes(machine, Source::confirmed_black_hole, bytes, now);
  notes_.note_packet_bytes(machine, Source::black_hole, bytes, now);
}

}  // namespace sennit::reliable
