#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "messaging/matching/receives.hpp"

namespace sennit::messaging {

/// The places, in the order of arrival, of the messages that a peer announces while it is told to hold them. A message
/// that is put back needs its place, but nothing may be kept for a forgotten one. So both sides count these messages,
/// a candidate bears its *ordinal* in that count, and places are reserved in ranges that grow sixteenfold.
class HeldPlaces {
 public:
  /// Counts one more message, and returns its place.
  Claim add(Receives& receives) {
    ++count_;
    if (count_ == first_in(range_of(count_)))
      ranges_[range_of(count_)] = receives.reserve_places((count_ << kBitsInStep) - count_);
    return of(count_ - 1);
  }
  bool has(std::uint64_t ordinal) const { return ordinal < count_; }
  Claim of(std::uint64_t ordinal) const {
    const std::uint64_t number = ordinal + 1;
    return Claim{static_cast<std::uint64_t>(ranges_[range_of(number)]) + number - first_in(range_of(number))};
  }

 private:
  /// A hub may hold tens of thousands of peers, so their states must be small.
  static constexpr int kBitsInStep = 4;

  /// Which range holds the message of this number, counting messages from 1.
  static std::size_t range_of(std::uint64_t number) { return std::bit_width(number >> 1) / kBitsInStep; }
  static std::uint64_t first_in(std::size_t range) { return std::uint64_t{1} << range * kBitsInStep; }

  std::uint64_t count_ = 0;
  std::array<Claim, 48 / kBitsInStep>
      ranges_{};  ///< The first place of each range. An endpoint has 2^48 places in all.
};

}  // namespace sennit::messaging
