// The bytes that travel. A buffer's contents follow from a 64-bit key, so the receiver can check every byte without
// being told anything, at about the speed of a copy.
#pragma once

#include <cstdint>
#include <cstring>

#include "sennit/buffers.hpp"

namespace sennit::night {

/// The first 8 bytes are the key itself. Bytes that are stale, shifted or another key's do not pass `holds`.
void fill(Bytes buffer, std::uint64_t key);
bool holds(ConstBytes buffer, std::uint64_t key);

inline std::uint64_t first_word(ConstBytes buffer) {
  std::uint64_t word;
  std::memcpy(&word, buffer.data(), sizeof word);
  return word;
}

}  // namespace sennit::night
