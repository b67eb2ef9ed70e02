#pragma once

#include <thread>

#include "chaos/record/record.hpp"

namespace sennit::chaos {

/// Records when this process did not run, how it ended and how much memory it holds, so that the checker can tell
/// the machine's lateness from the library's. One to a process, made by the main thread.
class VitalSigns {
 public:
  explicit VitalSigns(Record& record);

  /// Called by the main thread on each turn of its loop.
  void turn(Instant now);
  /// The main thread's waits for a processor since its last turn are not to be noted.
  void forget_waits();

 private:
  void keep_watch(const std::stop_token& stop);

  Record& record_;
  Instant last_turn_;
  Instant last_reading_ = 0;
  Instant waited_for_processor_ = 0;
  Instant next_footprint_ = 0;
  std::jthread watcher_;
};

}  // namespace sennit::chaos
