// The anti-replay window of an encrypted session: a sliding bitmap over packet numbers, as in IPsec (RFC 6479).
//
// Invariant: `accept` returns true at most once for each number. A number that has fallen behind the window is refused
// even if it is new, which to the sender is a lost packet. So an idle session needs to keep only `next()`.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace sennit::wire {

class ReplayWindow {
  static constexpr std::uint64_t kWordBits = 64, kWords = 32;

 public:
  /// The most packets that may overtake a packet before it is refused as too old.
  static constexpr std::uint64_t kReach = (kWords - 1) * kWordBits;

  ReplayWindow() = default;
  /// Makes a window that refuses every packet number below `floor`.
  explicit ReplayWindow(std::uint64_t floor) : floor_(floor), next_(floor) {}

  /// One more than the highest number accepted.
  std::uint64_t next() const { return next_; }

  /// Records the number of an authentic packet, and returns whether it is new.
  bool accept(std::uint64_t number) {
    if (number < floor_ || (number < next_ && next_ - number > kReach)) return false;
    if (number >= next_) slide_to(number);
    std::uint64_t& word = seen_[number / kWordBits % kWords];
    const std::uint64_t bit = std::uint64_t{1} << number % kWordBits;
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }
  /// As `accept` for each of `count` numbers from `first` on, until one is not new. Returns how many were.
  std::size_t accept_run(std::uint64_t first, std::size_t count) {
    std::size_t accepted = 0;
    if (first < next_ || count == 0 || count > kWordBits) {
      while (accepted < count && accept(first + accepted)) ++accepted;
      return accepted;
    }
    slide_to(first + count - 1);
    const std::uint64_t bits = ~std::uint64_t{0} >> (kWordBits - count), shift = first % kWordBits;
    seen_[first / kWordBits % kWords] |= bits << shift;
    seen_[(first / kWordBits + 1) % kWords] |= bits >> (kWordBits - 1 - shift) >> 1;
    return count;
  }

 private:
  void slide_to(std::uint64_t number) {
    const std::uint64_t first_unused = (next_ + kWordBits - 1) / kWordBits;
    const std::uint64_t end = std::min(number / kWordBits + 1, first_unused + kWords);
    for (std::uint64_t word = first_unused; word < end; ++word) seen_[word % kWords] = 0;
    next_ = number + 1;
  }

  std::uint64_t floor_ = 0;
  std::uint64_t next_ = 0;
  std::array<std::uint64_t, kWords> seen_{};
};

}  // namespace sennit::wire
