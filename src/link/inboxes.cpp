#include "link/inboxes.hpp"

#include <algorithm>
#include <memory>

namespace sennit::link {

Inboxes* Inboxes::in(std::span<std::uint64_t> shared) {
  void* start = shared.data();
  std::size_t room = shared.size_bytes();
  return static_cast<Inboxes*>(std::align(alignof(Inboxes), sizeof(Inboxes), start, room));
}

std::uint32_t Inboxes::identity(std::uint32_t proposal) {
  std::uint32_t present = 0;
  return identity_.compare_exchange_strong(present, proposal) ? proposal : present;
}

std::optional<std::uint8_t> Inboxes::claim(Owner owner, std::span<const std::uint16_t> live_ports) {
  const auto take_first = [&](auto suits) -> std::optional<std::uint8_t> {
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      Owner present = owners_[slot];
      if (suits(present.port) && owners_[slot].compare_exchange_strong(present, owner)) return slot;
    }
    return std::nullopt;
  };
  if (const auto slot = take_first([&](std::uint16_t port) { return port == owner.port; })) return slot;
  if (const auto slot = take_first([](std::uint16_t port) { return port == 0; })) return slot;
  return take_first([&](std::uint16_t port) { return std::ranges::find(live_ports, port) == live_ports.end(); });
}

}  // namespace sennit::link
