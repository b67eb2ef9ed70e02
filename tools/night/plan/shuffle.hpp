#pragma once

#include <bit>
#include <cstdint>

#include "base/random.hpp"

namespace sennit::night {

/// A random order of 0 to size - 1 that can be followed both ways without a table: a Feistel network over the next
/// power of four, applied again until the result is in range.
class Shuffle {
 public:
  Shuffle(int size, std::uint64_t key)
      : size_(size), half_bits_((std::bit_width(static_cast<unsigned>(size)) + 1) / 2), key_(key) {}

  int at(int position) const { return walk(position, 0, 1); }
  int position_of(int value) const { return walk(value, kRounds - 1, -1); }

 private:
  static constexpr int kRounds = 5;  // Odd, so that the same rounds in reverse order undo the shuffle.

  int walk(int value, int first_round, int direction) const {
    const int mask = (1 << half_bits_) - 1;
    do {
      int halves[] = {value & mask, value >> half_bits_};
      for (int turn = 0, round = first_round; turn < kRounds; ++turn, round += direction) {
        halves[turn & 1] ^= static_cast<int>(mix(key_ + halves[~turn & 1] * kRounds + round) & mask);
      }
      value = halves[0] | halves[1] << half_bits_;
    } while (value >= size_);
    return value;
  }

  int size_;
  int half_bits_;
  std::uint64_t key_;
};

}  // namespace sennit::night
