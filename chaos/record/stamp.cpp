#include "chaos/record/stamp.hpp"

#include <cstring>

namespace sennit::chaos {
namespace {

constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;

}  // namespace

std::uint64_t hash_of(const Stamp& stamp, Rank to) {
  std::uint64_t word = to;
  for (const std::uint64_t part : {stamp.incarnation, std::uint64_t(stamp.posted), std::uint64_t(stamp.sequence),
                                   std::uint64_t(stamp.size), std::uint64_t(stamp.lane)}) {
    word = (word ^ part) * kOdd;
    word ^= word >> 29;
  }
  return word;
}

void write_payload(std::byte* buffer, const Stamp& stamp, Rank to) {
  std::memcpy(buffer, &stamp, sizeof stamp);
  const std::size_t size = stamp.size;
  std::uint64_t word = hash_of(stamp, to);
  std::size_t at = sizeof stamp;
  for (; at + 8 <= size; at += 8, word += kOdd) std::memcpy(buffer + at, &word, 8);
  std::memcpy(buffer + at, &word, size - at);
}

std::optional<Stamp> whole_payload(ConstBytes buffer, Rank to) {
  Stamp stamp;
  std::memcpy(static_cast<void*>(&stamp), buffer.data(), sizeof stamp);
  const std::size_t size = stamp.size;
  if (size < kSmallestPayload || size > buffer.size()) return std::nullopt;
  std::uint64_t word = hash_of(stamp, to), difference = 0;
  std::size_t at = sizeof stamp;
  for (std::uint64_t found = 0; at + 8 <= size; at += 8, word += kOdd) {
    std::memcpy(&found, &buffer[at], 8);
    difference |= found ^ word;
  }
  if (difference != 0 || std::memcmp(buffer.data() + at, &word, size - at) != 0) return std::nullopt;
  return stamp;
}

}  // namespace sennit::chaos
