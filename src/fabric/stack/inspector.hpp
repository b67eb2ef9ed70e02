#pragma once

#include <vector>

#include "fabric/progress/progress.hpp"
#include "observe/stat_channel.hpp"
#include "sennit/inspection.hpp"

namespace sennit::fabric {

class Stack;

/// Takes a snapshot of an endpoint's state. It needs the domain's lock, and time in proportion to the peers and queues.
Inspection inspect(Stack& stack);

/// Answers `sennit stat` for a domain's running endpoints, on its progress thread.
class Inspector {
 public:
  // These need the domain's lock.
  void add(Stack& stack) { stacks_.push_back(&stack); }
  void remove(Stack& stack) { std::erase(stacks_, &stack); }
  const std::vector<Stack*>& stacks() const { return stacks_; }

  /// What `sennit top` must know of a job with teams, where the application's endpoint lists only its own team.
  struct WiderJob {
    std::uint16_t wide_port = 0;
    std::vector<Address> ranks;  ///< The application's endpoint of each.
  };
  WiderJob& wider_job() { return wider_job_; }

  Progress::SideTask side_task();

 private:
  std::vector<Stack*> stacks_;
  WiderJob wider_job_;
  observe::StatChannel channel_;
};

}  // namespace sennit::fabric
