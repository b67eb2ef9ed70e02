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

  Progress::SideTask side_task();

 private:
  std::vector<Stack*> stacks_;
  observe::StatChannel channel_;
};

}  // namespace sennit::fabric
