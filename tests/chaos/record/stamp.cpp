#include "chaos/record/stamp.hpp"

#include <cstring>

namespace sennit::chaos {
namespace {

constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;

void write_head(std::byte* buffer, const Stamp& stamp, Rank to) {
  const std::uint64_t hash = hash_of(stamp, to);
  std::memcpy(buffer, &stamp, sizeof stamp);
  std::memcpy(buffer + sizeof stamp, &hash, sizeof hash);
}

std::uint64_t first_word_of_body(Stamp stamp, Rank to) {
  stamp.posted = 0;
  return hash_of(stamp, to) + kOdd;
}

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
  write_head(buffer, stamp, to);
  const std::size_t size = stamp.size;
  std::uint64_t word = first_word_of_body(stamp, to);
  std::size_t at = kSmallestPayload;
  for (; at + 8 <= size; at += 8, word += kOdd) std::memcpy(buffer + at, &word, 8);
  std::memcpy(buffer + at, &word, size - at);
}

void restamp(std::byte* buffer, Instant posted, Rank to) {
  Stamp stamp;
  std::memcpy(static_cast<void*>(&stamp), buffer, sizeof stamp);
  stamp.posted = posted;
  write_head(buffer, stamp, to);
}

std::optional<Stamp> whole_payload(ConstBytes buffer, Rank to) {
  Stamp stamp;
  std::memcpy(static_cast<void*>(&stamp), buffer.data(), sizeof stamp);
  const std::size_t size = stamp.size;
  if (size < kSmallestPayload || size > buffer.size()) return std::nullopt;
  std::uint64_t word = first_word_of_body(stamp, to), hash = 0;
  std::memcpy(&hash, &buffer[sizeof stamp], sizeof hash);
  std::uint64_t difference = hash ^ hash_of(stamp, to);
  std::size_t at = kSmallestPayload;
  for (std::uint64_t found = 0; at + 8 <= size; at += 8, word += kOdd) {
    std::memcpy(&found, &buffer[at], 8);
    difference |= found ^ word;
  }
  if (difference != 0 || std::memcmp(buffer.data() + at, &word, size - at) != 0) return std::nullopt;
  return stamp;
}

}  // namespace sennit::chaos
