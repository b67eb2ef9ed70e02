#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "messaging/matching/receives.hpp"

namespace sennit::messaging {

/// The places, in the order of arrival, of the messages that a peer announces while it is told to hold them. A message
/// that is put back needs its place, but nothing may be kept for a forgotten one. So both sides count these messages,
/// a candidate bears its *ordinal* in that count, and places are reserved in ranges that grow sixteenfold.
class HeldPlaces {
 public:
  /// Counts one more message, and returns its place, or nothing if memory has run out. The first needs none.
  std::optional<Claim> add(Receives& receives) {
    const std::uint64_t number = count_ + 1;
    if (const std::size_t range = range_of(number); number == first_in(range)) {
      const Claim first = receives.reserve_places((number << kBitsInStep) - number);
      if (range < early_.size()) {
        early_[range] = first;
      } else if (!try_allocating([&] { later_.push_back(first); })) {
        return std::nullopt;
      }
    }
    return of(count_++);
  }
  bool has(std::uint64_t ordinal) const { return ordinal < count_; }
  Claim of(std::uint64_t ordinal) const {
    const std::uint64_t number = ordinal + 1;
    const std::size_t range = range_of(number);
    const Claim first = range < early_.size() ? early_[range] : later_[range - early_.size()];
    return Claim{static_cast<std::uint64_t>(first) + number - first_in(range)};
  }

 private:
  /// A hub may hold tens of thousands of peers, so their states must be small.
  static constexpr int kBitsInStep = 4;

  /// Which range holds the message of this number, counting messages from 1.
  static std::size_t range_of(std::uint64_t number) { return std::bit_width(number >> 1) / kBitsInStep; }
  static std::uint64_t first_in(std::size_t range) { return std::uint64_t{1} << range * kBitsInStep; }

  std::uint64_t count_ = 0;
  // The first place of each range.
  std::array<Claim, 2> early_{};
  std::vector<Claim> later_;
};

}  // namespace sennit::messaging
