#pragma once

#include <cstdint>
#include <vector>

#include "sennit/address.hpp"

namespace sennit {

/// One team of a job, as the members have agreed on it: see `JoinOptions::team_size`.
struct Team {
  int number = 0;           ///< No other team of the job ever has it.
  std::uint32_t epoch = 0;  ///< How many recoveries the team has had.
  bool is_running = true;   ///< False from a failure or a `resize` until the team has recovered.
  /// Its members in the order of their ranks, as peers of `Job::wide_endpoint`. The lost are left out, so it is empty
  /// once the team is gone.
  std::vector<Peer> peers{};

  bool operator==(const Team&) const = default;
};

}  // namespace sennit
