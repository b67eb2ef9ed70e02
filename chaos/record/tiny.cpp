#include "chaos/record/tiny.hpp"

#include <cstring>

#include "chaos/record/layout.hpp"

namespace sennit::chaos {
namespace {

constexpr std::uint64_t kTinyOneIn = 8;

/// A short name has the low half of its life's birth in milliseconds. The rest is that of any life of the same weeks.
LifeId life_named(std::uint64_t name, Seat seat, LifeId contemporary) {
  const auto later_by = static_cast<std::int32_t>((name >> 32) - (contemporary >> 16));
  return life_id(seat, birth_of(contemporary) + later_by * kMillisecond);
}

}  // namespace

std::optional<Stamp> tiny_stamp(LifeId life, std::uint32_t sequence) {
  Stamp stamp{.life = life, .sequence = sequence};
  const std::uint64_t draw = hash_of(stamp, 0) >> 32;
  if (draw % kTinyOneIn != 0) return std::nullopt;
  stamp.size = draw / kTinyOneIn % kSmallestPayload;
  stamp.lane = draw >> 31 != 0 ? kLeft : kRight;
  return stamp;
}

TinyBytes tiny_bytes(const Stamp& stamp, Seat to) {
  const std::uint64_t word = hash_of(stamp, to), name = stamp.short_name();
  TinyBytes bytes{};
  // None is 0, so that a byte that never came shows.
  for (std::size_t at = 0; at < stamp.size; ++at) bytes[at] = std::byte(1 + (word >> at) % 255);
  if (stamp.size >= kShortNameBytes) std::memcpy(bytes.data(), &name, kShortNameBytes);
  return bytes;
}

std::optional<Stamp> whole_tiny_message(ConstBytes buffer, const Completion& done, LifeId receiver) {
  std::uint64_t name = done.data;
  if (done.size >= kShortNameBytes) std::memcpy(&name, buffer.data(), kShortNameBytes);
  std::optional<Stamp> stamp =
      tiny_stamp(life_named(name, static_cast<Seat>(done.peer), receiver), static_cast<std::uint32_t>(name));
  if (!stamp || stamp->size != done.size) return std::nullopt;
  if (std::memcmp(buffer.data(), tiny_bytes(*stamp, seat_of(receiver)).data(), kSmallestPayload) != 0) {
    return std::nullopt;
  }
  if (done.size >= kShortNameBytes && done.has_data) stamp->posted = static_cast<Instant>(done.data);
  return stamp;
}

}  // namespace sennit::chaos
