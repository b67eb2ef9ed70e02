// The workers of a simulated process. They take their steps in a seeded order: some between the process's turns, some
// in the midst of one, and some only after they have lost their core for a while.
#pragma once

#include <vector>

#include "lanes/crew.hpp"
#include "sim/world/clock.hpp"
#include "sim/world/world.hpp"

namespace sennit::sim {

struct CrewOptions {
  std::size_t lanes = 1;
  Duration step_time = std::chrono::microseconds(5);  ///< The longest that usually passes between two steps.
  double stall = 0;                                   ///< The chance that up to 50 ms pass instead.
};

class Crew final : public lanes::Crew, private Event {
 public:
  Crew(World& world, const Clock& clock, const CrewOptions& options)
      : world_(world), clock_(clock), options_(options) {}
  ~Crew() override { world_.scheduler.cancel(*this); }

  std::size_t size() override { return options_.lanes; }
  bool has_idle_cores(Time /*now*/) override { return options_.lanes > 1; }
  std::size_t working() const override { return idle_steps_left_ > 0 ? options_.lanes - 1 : 0; }
  void call(lanes::Work& work, std::size_t wanted, Time now) override;
  void dismiss(lanes::Work& work) override { std::erase(works_, &work); }
  void await(const std::function<bool()>& done) override;
  void pause_until(Time end) { paused_until_ = std::max(paused_until_, end); }

 private:
  void fire() override;
  void step();

  World& world_;
  Clock clock_;
  CrewOptions options_;
  std::vector<lanes::Work*> works_;
  int idle_steps_left_ = 0;  ///< After so many more steps without a job, the workers sleep.
  Time paused_until_{};
};

}  // namespace sennit::sim
