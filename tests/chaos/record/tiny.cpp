#include "chaos/record/tiny.hpp"

#include <cstring>

#include "chaos/record/layout.hpp"

namespace sennit::chaos {
namespace {

constexpr std::uint64_t kTinyOneIn = 8;

/// A short name has the low half of its incarnation's birth in milliseconds. The rest is that of any incarnation of the
/// same weeks.
IncarnationId incarnation_named(std::uint64_t name, Rank rank, IncarnationId contemporary) {
  const auto later_by = static_cast<std::int32_t>((name >> 32) - (contemporary >> 16));
  return incarnation_id(rank, birth_of(contemporary) + later_by * kMillisecond);
}

}  // namespace

std::optional<Stamp> tiny_stamp(IncarnationId incarnation, std::uint32_t sequence) {
  Stamp stamp{.incarnation = incarnation, .sequence = sequence};
  const std::uint64_t draw = hash_of(stamp, 0) >> 32;
  if (draw % kTinyOneIn != 0) return std::nullopt;
  stamp.size = draw / kTinyOneIn % kSmallestPayload;
  stamp.lane = draw >> 31 != 0 ? kLeft : kRight;
  return stamp;
}

TinyBytes tiny_bytes(const Stamp& stamp, Rank to) {
  const std::uint64_t word = hash_of(stamp, to), name = stamp.short_name();
  TinyBytes bytes{};
  // None is 0, so that a byte that never came shows.
  for (std::size_t at = 0; at < stamp.size; ++at) bytes[at] = std::byte(1 + (word >> at) % 255);
  if (stamp.size >= kShortNameBytes) std::memcpy(bytes.data(), &name, kShortNameBytes);
  return bytes;
}

std::optional<Stamp> whole_tiny_message(ConstBytes buffer, const Completion& done, IncarnationId receiver) {
  std::uint64_t name = done.data;
  if (done.size >= kShortNameBytes) std::memcpy(&name, buffer.data(), kShortNameBytes);
  std::optional<Stamp> stamp =
      tiny_stamp(incarnation_named(name, static_cast<Rank>(done.peer), receiver), static_cast<std::uint32_t>(name));
  if (!stamp || stamp->size != done.size) return std::nullopt;
  if (std::memcmp(buffer.data(), tiny_bytes(*stamp, rank_of(receiver)).data(), kSmallestPayload) != 0) {
    return std::nullopt;
  }
  if (done.size >= kShortNameBytes && done.has_data) stamp->posted = static_cast<Instant>(done.data);
  return stamp;
}

}  // namespace sennit::chaos
