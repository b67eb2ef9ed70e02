#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <utility>

#include "base/clock.hpp"

namespace sennit::night {

/// A line on standard error for each step that ends, which shows how far a job in the background has come.
class StepLog {
 public:
  StepLog(bool wanted, std::uint32_t first_step) : wanted_(wanted), step_(first_step) {}

  void update(std::uint32_t steps_done) {
    for (; wanted_ && step_ < steps_done; ++step_) {
      const Time began = std::exchange(began_, now());
      fmt::print(stderr, "night: step {} took {:.3f} s\n", step_, to_seconds(began_ - began));
    }
  }

 private:
  bool wanted_;
  std::uint32_t step_;
  Time began_ = now();
};

}  // namespace sennit::night
