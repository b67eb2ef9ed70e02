#include <gtest/gtest.h>

#include "sim/machine_link/trial.hpp"

namespace sennit::sim::machine_link {
namespace {

using namespace std::chrono_literals;

TEST(MachineLinkTrial, ShortFaultsFailNothingAndLongOnesAreReportedInTime) {
  using enum TrialOptions::Fault;
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 8}};
  for (const Speaker speaker : {Speaker::agent, Speaker::lease}) {
    for (const auto fault : {pause, kill, freeze, cut, cut_in, cut_out, narrow, pause_speaker, kill_speaker}) {
      for (const Duration length : {4900ms, 11000ms}) {
        EXPECT_TRUE(
            run_trial(scenario, {.machines = 16, .speaker = speaker, .fault = fault, .length = length}).all_right())
            << "speaker " << static_cast<int>(speaker) << ", fault " << static_cast<int>(fault);
      }
    }
  }
}

}  // namespace
}  // namespace sennit::sim::machine_link
