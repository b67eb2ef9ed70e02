#pragma once

#include <atomic>

namespace sennit::test {

/// While one of these exists, no thread learns that it was preempted, and the machine seems huge. So workers work,
/// however busy the cores are, and lose them at any instruction.
class CoresSeemIdle {
 public:
  CoresSeemIdle() { pretends = true; }
  ~CoresSeemIdle() { pretends = false; }
  CoresSeemIdle(const CoresSeemIdle&) = delete;
  CoresSeemIdle& operator=(const CoresSeemIdle&) = delete;

  static inline std::atomic<bool> pretends = false;
};

}  // namespace sennit::test
