#pragma once

#include <vector>

#include "night/plan/note_plan.hpp"
#include "night/traffic/activity.hpp"

namespace sennit::night {

/// The small messages. They are sent first in a step and received last, from any source, so most arrive early.
class Notes : public Activity {
 public:
  explicit Notes(RankContext& context);

  void exchange() override;
  void post_receives();
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  NotePlan plan_;
  std::size_t first_send_;  ///< Buffers before this one are for receives.
  Slots buffers_;
  std::vector<Note> awaited_;
};

}  // namespace sennit::night
