#pragma once

#include "chaos/lab/options.hpp"
#include "chaos/record/entry.hpp"

namespace sennit::chaos {

/// One fault, and the wait before it.
struct Blow {
  std::string_view kind;
  std::vector<std::string_view>
      sets;  ///< Of `Filters`, for faults of the network that befall one worker and not its host.
  Instant wait = 0;
  Instant length = 0;  ///< For a kill or a close, until the restart.
  bool new_address = false;
  bool clock_set_back = false;

  bool ends_incarnation() const { return kind == "kill" || kind == "close"; }
  bool harms_process() const { return ends_incarnation() || kind == "pause"; }
};

/// What befalls one worker, in order. It depends on the options alone.
std::vector<Blow> schedule_for(const LabOptions& options, int worker);

}  // namespace sennit::chaos
