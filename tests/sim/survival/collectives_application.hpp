#pragma once

#include "sim/scenarios/checked_collective.hpp"
#include "sim/survival/simulated_rank.hpp"

namespace sennit::sim {

/// Makes random collective calls, and checks every answer. Every epoch uses the same tags, and data of its own, so a
/// message from another epoch would give a wrong answer.
class CollectivesApplication final : public Application {
 public:
  CollectivesApplication(World& world, const SurvivingProgram& program, std::string name)
      : world_(world), program_(program), name_(std::move(name)) {}

  void begin_epoch(const membership::View& view, std::uint32_t rank, StartCollective start) override;
  std::optional<Time> advance(Time now) override;

 private:
  World& world_;
  const SurvivingProgram& program_;
  const std::string name_;
  StartCollective start_;
  std::uint32_t epoch_ = 0, calls_done_ = 0;
  int rank_ = 0, ranks_ = 0;
  std::optional<CheckedCollective> arrays_;  ///< Of the call that is under way.
  Time computes_until_{};
};

}  // namespace sennit::sim
