// Every message and write describes itself, so that memory can be judged with nothing else at hand.
#pragma once

#include <optional>

#include "chaos/record/entry.hpp"
#include "sennit/buffers.hpp"

namespace sennit::chaos {

/// The first bytes of a payload. All the others are a function of these and of the seat that it is sent to.
struct Stamp {
  LifeId life = 0;
  Instant posted = 0;
  std::uint32_t sequence = 0;
  std::uint32_t size : 24 = 0;
  std::uint32_t lane : 8 = 0;

  bool operator==(const Stamp&) const = default;
  /// Names a write or a message in 64 bits.
  std::uint64_t short_name() const { return life >> 16 << 32 | sequence; }
};

inline constexpr std::size_t kSmallestPayload = sizeof(Stamp) + 8;

std::uint64_t hash_of(const Stamp& stamp, Seat to);
/// Buffers are aligned to 8 bytes.
void write_payload(std::byte* buffer, const Stamp& stamp, Seat to);
/// The stamp, if the buffer starts with a payload for this seat of which every byte is right.
std::optional<Stamp> whole_payload(ConstBytes buffer, Seat to);

}  // namespace sennit::chaos
