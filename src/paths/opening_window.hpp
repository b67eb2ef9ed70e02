// The pace at which new paths are opened. Where the first packet to a machine sets up a tunnel or a neighbour entry,
// too many at once can silence them all. So only a few machines at a time may be tried directly without answering.
// Like a congestion window this is clocked by the answers, and so follows whatever pace the network bears.
//
// A machine enters the window only once a detour has reached it, which proves that the path is at fault and not a busy
// peer. So on a healthy network the window stays empty.
#pragma once

#include <algorithm>
#include <vector>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class OpeningWindow {
 public:
  /// Whether the machine may be tried directly. If so, it holds a place until it answers or its time is up.
  bool admit(Machine machine, Time now) {
    if (holds(machine, now)) return true;
    if (full(now)) return false;
    std::erase_if(opening_, [&](const Opening& opening) { return now >= opening.until; });
    opening_.push_back({machine, now + kLongestOpening});
    return true;
  }
  void answered(Machine machine) {
    std::erase_if(opening_, [&](const Opening& opening) { return opening.machine == machine; });
  }

  bool holds(Machine machine, Time now) const {
    return std::ranges::any_of(opening_,
                               [&](const Opening& each) { return each.machine == machine && now < each.until; });
  }
  /// Whether paths really are slow to open, and not just the peers slow to answer.
  bool clogged(Time now) const {
    return full(now) && now - (opening_[kPlaces / 2 - 1].until - kLongestOpening) > kSlowOpening;
  }
  bool in_use(Time now) const { return !opening_.empty() && now < opening_.back().until; }
  bool full(Time now) const { return opening_.size() == kPlaces && now < opening_.front().until; }

 private:
  static constexpr std::size_t kPlaces = 4;  // For each process. See journal/paths.md.
  static constexpr Duration kSlowOpening = std::chrono::seconds(1);
  static constexpr Duration kLongestOpening = std::chrono::seconds(10);

  struct Opening {
    Machine machine;
    Time until;
  };

  std::vector<Opening> opening_;  ///< The oldest first.
};

}  // namespace sennit::paths
