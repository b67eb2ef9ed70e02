// Tells the paths that mark every packet, whatever their load, as some misconfigured switches and tunnels do. A mark
// that no reduction of the window removes says nothing about our traffic. QUIC stops using ECN when ten packets in a
// row come back marked (RFC 9000, appendix A.4). Here the receiver has the window, so it stops heeding the marks.
#pragma once

#include <unordered_map>
#include <utility>

#include "paths/path.hpp"

namespace sennit::reliable {

class EcnMangling {
 public:
  static constexpr int kFutileReductions = 10;

  enum class Mark : std::uint8_t { heeded, newly_ignored, ignored };

  /// Call for marked data. `reductions` is how often the window has been reduced so far.
  Mark on_marked(const Address& sender, std::uint64_t reductions) {
    Streak& streak = streaks_.try_emplace(paths::machine_of(sender), Streak{reductions}).first->second;
    if (streak.futile == kFutileReductions) return Mark::ignored;
    streak.futile += std::exchange(streak.reductions, reductions) != reductions;
    return streak.futile == kFutileReductions ? Mark::newly_ignored : Mark::heeded;
  }

  /// Data without a mark shows that the machine's marks mean something.
  void on_unmarked(const Address& sender) {
    if (!streaks_.empty()) streaks_.erase(paths::machine_of(sender));
  }

 private:
  /// The marks on all that a machine has sent of late.
  struct Streak {
    std::uint64_t reductions;  ///< Of the window, at the latest mark.
    int futile = 0;            ///< The marks that came although the window had been reduced since the one before.
  };

  std::unordered_map<paths::Machine, Streak> streaks_;
};

}  // namespace sennit::reliable
