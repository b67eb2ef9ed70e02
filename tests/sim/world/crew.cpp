#include "sim/world/crew.hpp"

#include <algorithm>

#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

constexpr int kIdleSteps = 32;

}  // namespace

void Crew::call(lanes::Work& work, std::size_t wanted, Time /*now*/) {
  if (std::ranges::find(works_, &work) == works_.end()) works_.push_back(&work);
  if (options_.lanes == 1 || (wanted == 0 && working() == 0)) return;
  if (working() == 0) world_.scheduler.schedule(*this, world_.now() + options_.step_time);
  idle_steps_left_ = kIdleSteps;
  while (world_.random.chance(0.6)) step();
}

// A simulated step is never interrupted, so nothing that has begun can be unfinished.
void Crew::await(const std::function<bool()>& done) {
  if (!done()) throw Violation("lanes", "the caller waits for a job that no worker has");
}

void Crew::fire() {
  if (world_.now() < paused_until_) return world_.scheduler.schedule(*this, paused_until_);
  step();
  if (--idle_steps_left_ == 0) return;
  const Duration longest = world_.random.chance(options_.stall) ? std::chrono::milliseconds(50) : options_.step_time;
  world_.scheduler.schedule(*this, world_.now() + world_.random.between({}, longest));
}

void Crew::step() {
  if (works_.empty()) return;
  lanes::Work& work = *works_[world_.random.below(works_.size())];
  if (work.step(1 + world_.random.below(options_.lanes - 1), clock_.read(world_.now()))) idle_steps_left_ = kIdleSteps;
}

}  // namespace sennit::sim
