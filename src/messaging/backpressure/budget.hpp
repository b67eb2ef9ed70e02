// Two ways to share a limit among peers so that no one of them can shut the others out.
#pragma once

#include <algorithm>
#include <cstdint>

namespace sennit::messaging {

/// Limits what peers make us keep. A peer may hold at most seven times what is still free, as with the dynamic
/// thresholds of a switch's shared buffer (Choudhury and Hahne, 1998): one alone gets seven eighths, many get equal
/// shares, and some is always left for a newcomer.
class FairBudget {
 public:
  explicit FairBudget(std::uint64_t total)
      : total_(static_cast<std::int64_t>(std::min(total, std::uint64_t{1} << 56))), free_(total_) {}

  /// How much more of the budget a peer may take that already holds `held` of it.
  std::uint64_t allowance(std::uint64_t held) const {
    return std::max<std::int64_t>(0, kWeight * (free_ + 1) - static_cast<std::int64_t>(held)) / (kWeight + 1);
  }
  std::uint64_t total() const { return total_; }
  bool half_free() const { return 2 * free_ >= total_; }

  void take(std::uint64_t amount) { free_ -= static_cast<std::int64_t>(amount); }
  void give_back(std::uint64_t amount) { free_ += static_cast<std::int64_t>(amount); }

 private:
  static constexpr std::int64_t kWeight = 7;

  std::int64_t total_;
  std::int64_t free_;
};

/// Limits what the application posts. One peer may fill the whole limit; beyond it lies a reserve, which is only for
/// peers that hold little.
class Quota {
 public:
  Quota(std::uint64_t limit, std::uint64_t reserve, std::uint64_t little)
      : limit_(limit), reserve_(reserve), little_(little) {}

  bool fits(std::uint64_t held_by_peer, std::uint64_t amount) const {
    return used_ + amount <= limit_ || (held_by_peer + amount <= little_ && used_ + amount <= limit_ + reserve_);
  }
  /// Enough peers can use up any reserve, and for as long as they like. So one that holds nothing is never refused.
  bool admits(std::uint64_t held_by_peer, std::uint64_t amount) const {
    return fits(held_by_peer, amount) || held_by_peer == 0;
  }
  bool half_free() const { return half_free_with(0); }
  bool half_free_with(std::uint64_t amount) const { return used_ + amount <= limit_ / 2; }
  void take(std::uint64_t amount) { used_ += amount; }
  void give_back(std::uint64_t amount) { used_ -= amount; }

 private:
  std::uint64_t limit_;
  std::uint64_t reserve_;
  std::uint64_t little_;
  std::uint64_t used_ = 0;
};

}  // namespace sennit::messaging
