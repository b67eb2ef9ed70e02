// Judges what jobs restore from one folder, by what their callers were told. It never looks at a file.
#pragma once

#include <cstdint>
#include <vector>

#include "sim/world/violation.hpp"

namespace sennit::sim {

class DurabilityChecker {
 public:
  /// Numbers every state that any job has tried to save. 0 is that of a fresh start.
  using State = std::uint32_t;

  State new_state(State parent) {
    parents_.push_back(parent);
    return static_cast<State>(parents_.size() - 1);
  }
  /// The latest state that was called durable.
  State promised() const { return promised_; }

  /// What is called durable lies on one line of descent, whichever jobs have written it.
  void called_durable(State state) {
    if (descends(promised_, state)) return;
    if (!descends(state, promised_))
      throw Violation("disk-forked", "state {} was called durable, and does not follow from {}", state, promised_);
    promised_ = state;
  }
  /// `promised_before` is from when the restore began.
  void restored_from_disk(State state, State promised_before) const {
    if (!descends(state, promised_before))
      throw Violation("disk-lost", "state {} was restored after {} was called durable", state, promised_before);
  }

 private:
  bool descends(State state, State from) const {
    while (state > from) state = parents_.at(state);
    return state == from;
  }

  std::vector<State> parents_{0};
  State promised_ = 0;
};

}  // namespace sennit::sim
