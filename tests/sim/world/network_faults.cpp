#include "sim/world/network_faults.hpp"

#include <algorithm>

namespace sennit::sim {

bool NetworkFaults::is_cut(Node from, Node to, std::size_t size_bytes, Time now) const {
  return std::ranges::any_of(cuts_, [&](const Cut& cut) {
    return (from - cut.from < cut.width || cut.from == Cut::kAnyone) &&
           (to - cut.to < cut.width || cut.to == Cut::kAnyone) && cut.begin <= now && now < cut.end &&
           size_bytes > cut.above_bytes;
  });
}

NetworkFaults::Fate NetworkFaults::draw_fate(std::uint32_t from_host, std::uint32_t to_host, Time now) {
  if (now >= burst_ends_ && happens(climate_.burst)) burst_ends_ = now + up_to(climate_.burst_length);
  const bool bad_link = from_host == climate_.bad_host || to_host == climate_.bad_host;

  Fate fate;
  fate.lost = now < burst_ends_ || happens(std::max(climate_.loss, bad_link ? climate_.bad_link_loss : 0));
  fate.corrupted = happens(climate_.corruption);
  if (happens(climate_.reordering)) fate.delay = up_to(climate_.reorder_delay);
  if (happens(climate_.duplication)) fate.copy_delay = up_to(climate_.reorder_delay);
  if (happens(climate_.replay)) fate.copy_delay = up_to(climate_.replay_delay);
  return fate;
}

void NetworkFaults::corrupt(std::vector<std::byte>& packet) {
  if (packet.empty()) return;
  // Headers are a small part of a packet and the most dangerous one.
  constexpr std::size_t kHeaderBytes = 64;
  const std::size_t at = random_.below(random_.chance(0.5) ? packet.size() : std::min(packet.size(), kHeaderBytes));
  switch (random_.below(3)) {
    case 0:
      packet[at] ^= std::byte{1} << random_.below(8);
      break;
    case 1:
      // CRC-32C finds every error within 32 bits, so a run never fails by the one chance in four billion.
      for (std::size_t i = at; i < std::min(at + 4, packet.size()); ++i) packet[i] = std::byte(random_.next());
      break;
    default:
      packet.resize(at);
  }
}

}  // namespace sennit::sim
