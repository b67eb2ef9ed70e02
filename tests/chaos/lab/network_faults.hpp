#pragma once

#include <atomic>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "chaos/prng.hpp"
#include "chaos/record/entry.hpp"
#include "support/netlab.hpp"

namespace sennit::chaos {

/// Takes the frames that the switch sends on a detour through its taps, and gives them back late, twice, damaged, or
/// again half a minute later, when their sender or receiver may be in another incarnation.
class NetworkFaults {
 public:
  /// Makes the tap `wI` for each host I.
  NetworkFaults(const test::Netlab& lab, std::uint64_t seed);
  NetworkFaults(const NetworkFaults&) = delete;
  NetworkFaults& operator=(const NetworkFaults&) = delete;
  ~NetworkFaults();

  std::string summary() const;

 private:
  struct Frame {
    int tap;
    std::string bytes;
  };

  void blow(const std::stop_token& stop);
  void take(Frame frame, Instant now);
  void damage(std::string& bytes);

  Prng prng_;
  std::vector<int> taps_;
  std::multimap<Instant, Frame> held_;
  std::atomic<std::uint64_t> delayed_ = 0, duplicated_ = 0, damaged_ = 0, replayed_ = 0;
  std::atomic<Instant> longest_backlog_ = 0;  ///< The longest time for which a tap was not emptied.
  std::jthread thread_;
};

}  // namespace sennit::chaos
