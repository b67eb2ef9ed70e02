#include "sim/survival/collectives_application.hpp"

#include "sim/faults/plan.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {

void CollectivesApplication::begin_epoch(const membership::View& view, std::uint32_t rank, StartCollective start) {
  start_ = std::move(start);
  epoch_ = view.epoch;
  rank_ = static_cast<int>(rank);
  ranks_ = static_cast<int>(view.members.size());
  calls_done_ = 0;
  arrays_.reset();
  computes_until_ = {};
}

std::optional<Time> CollectivesApplication::advance(Time now) {
  if (arrays_) {
    if (!arrays_->right()) throw Violation("survival-right-answer", "{} got a wrong answer in epoch {}", name_, epoch_);
    arrays_.reset();
    computes_until_ = now + any_magnitude(world_.random, program_.most_computing);
    if (++calls_done_ == program_.calls) return std::nullopt;
  }
  if (now < computes_until_) return computes_until_;
  Random shape(program_.seed + calls_done_);
  const auto kind = static_cast<Collective::Kind>(shape.below(static_cast<int>(Collective::Kind::all_to_all) + 1));
  CollectivePlan plan =
      CollectivePlan::draw(kind, any_magnitude(shape, program_.largest_collective_bytes), ranks_, shape.next());
  plan.seed += epoch_;
  start_(arrays_.emplace(plan, rank_, ranks_).collective());
  return now;
}

}  // namespace sennit::sim
