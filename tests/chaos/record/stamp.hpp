// Every message and write describes itself, so that memory can be judged with nothing else at hand.
#pragma once

#include <optional>

#include "chaos/record/entry.hpp"
#include "sennit/buffers.hpp"

namespace sennit::chaos {

/// The first bytes of a payload. All the others are a function of these and of the rank that it is sent to. Only the
/// next eight depend on the time, so that it can be put in last.
struct Stamp {
  IncarnationId incarnation = 0;
  Instant posted = 0;
  std::uint32_t sequence = 0;
  std::uint32_t size : 28 = 0;
  std::uint32_t lane : 4 = 0;

  bool operator==(const Stamp&) const = default;
  /// Names a write or a message in 64 bits.
  std::uint64_t short_name() const { return incarnation >> 16 << 32 | sequence; }
};

inline constexpr std::size_t kSmallestPayload = sizeof(Stamp) + 8;

std::uint64_t hash_of(const Stamp& stamp, Rank to);
/// Buffers are aligned to 8 bytes.
void write_payload(std::byte* buffer, const Stamp& stamp, Rank to);
/// Changes the time in a payload that has been written.
void restamp(std::byte* buffer, Instant posted, Rank to);
/// The stamp, if the buffer starts with a payload for this rank of which every byte is right.
std::optional<Stamp> whole_payload(ConstBytes buffer, Rank to);

}  // namespace sennit::chaos
