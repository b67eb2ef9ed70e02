// What the pacing of grants must achieve. Times are virtual, so a loaded machine does not change them.
#include <gtest/gtest.h>

#include "sim/scenarios/incast.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

TEST(Pacing, TheRanksOfADenseMachineTogetherFillItsPortAndDropLittle) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 96}};
  for (const bool first_contact : {false, true}) {
    const Figures figures = run_incast(
        scenario, {.senders = 768, .receivers = 96, .message_bytes = 256 << 10, .first_contact = first_contact});
    EXPECT_TRUE(figures.all_right());
    EXPECT_GE(figures["goodput_percent"], 93);
    EXPECT_LT(figures["dropped_percent"], 2);
  }
}

TEST(Pacing, DozensOfMachinesBehindOneLinkDropLittle) {
  const Figures figures = run_incast({}, {.senders = 160, .receivers = 40, .message_bytes = 1 << 20, .trunk_gbit = 10});
  EXPECT_GE(figures["goodput_percent"], 90);
  EXPECT_LT(figures["dropped_percent"], 5);
}

TEST(Pacing, ASmallSocketDoesNotLimitALongPath) {
  ScenarioOptions scenario{.socket_bytes = 256 << 10};
  scenario.topology.round_trip = 1500us;
  scenario.topology.queue_bytes = 4 << 20;
  const Figures figures = run_incast(scenario, {.senders = 1, .message_bytes = 128 << 20});
  EXPECT_GE(figures["goodput_percent"], 80);
  EXPECT_LT(figures["dropped_percent"], 0.5);
}

TEST(Pacing, ARootCallsBackTheSendersThatItHadNoRoomFor) {
  ScenarioOptions scenario{.topology = {.nodes_per_host = 64}};
  scenario.topology.queue_bytes = 4 << 20;
  const Figures figures = run_incast(scenario, {.senders = 12'000, .message_bytes = 8192});
  EXPECT_TRUE(figures.all_right());
  EXPECT_LT(figures["times_ideal"], 2);
}

}  // namespace
}  // namespace sennit::sim
