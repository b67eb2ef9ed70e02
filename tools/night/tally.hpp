#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::night {

/// What a rank did. Each transfer is counted once, by the rank that started it.
struct Tally {
  std::uint64_t bytes = 0;
  std::uint64_t messages = 0;
  std::uint64_t reads = 0;
  std::uint64_t writes = 0;
  std::uint64_t atomics = 0;
  Duration computing{};
  std::uint64_t wrong = 0;  ///< Buffers, sums and tickets that were not what they had to be.

  Tally& operator+=(const Tally& other) {
    bytes += other.bytes;
    messages += other.messages;
    reads += other.reads;
    writes += other.writes;
    atomics += other.atomics;
    computing += other.computing;
    wrong += other.wrong;
    return *this;
  }
};

}  // namespace sennit::night
