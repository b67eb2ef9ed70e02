#pragma once

#include <vector>

#include "night/plan/phase_plan.hpp"
#include "night/traffic/activity.hpp"

namespace sennit::night {

/// Not part of the night: a job with another rhythm, to check that a gain does not depend on the night's. Each rank
/// follows the script that `PhasePlan` gives it for the step.
class Phases : public Activity {
 public:
  explicit Phases(RankContext& context);

  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  void follow_script();
  Bytes buffer_of(std::size_t action) const { return context_.buffer(buffers_, script_[action].slot); }

  PhasePlan plan_;
  Slots buffers_;
  std::vector<Action> script_;
  std::size_t next_ = 0;
  int transfers_pending_ = 0;
  bool computing_ = false;
};

}  // namespace sennit::night
