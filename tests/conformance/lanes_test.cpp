// Transfers so large that they go by lanes, whose threads seal and open packets themselves.
#include "conformance/suite.hpp"
#include "lanes/idle_cores.hpp"

namespace sennit::test {
namespace {

const Network kNetworksWithLanes[] = {
    {.name = "udp", .providers = {"udp"}, .settings = {kEthernet}},
    {.name = "udp_encrypted", .providers = {"udp"}, .settings = {kEthernet, kEncrypted}},
    {.name = "udp_loss_1_encrypted", .providers = {"udp"}, .settings = {kEthernet, kEncrypted, {"inject_loss", "1"}}},
};

class OnLanes : public Conformance {
 protected:
  static constexpr std::size_t kBytes = (9 << 20) + 13;
  static constexpr std::uint64_t kRounds = 3;

  const CoresSeemIdle idle_;
};

INSTANTIATE_TEST_SUITE_P(Over, OnLanes, testing::ValuesIn(kNetworksWithLanes), testing::PrintToStringParamName());

TEST_P(OnLanes, MessagesThatCrossArriveWhole) {
  run(2, [](Rank& rank) {
    Buffer received(kBytes);
    for (std::uint64_t round = 0; round < kRounds; ++round) {
      const Buffer sent = pattern(kBytes, 2 * round + rank.id);
      rank.endpoint.receive(rank.other(), 1, received).check();
      rank.endpoint.send(rank.other(), 1, sent).check();
      rank.finish(2);
      EXPECT_TRUE(received == pattern(kBytes, 2 * round + 1 - rank.id)) << "round " << round;
    }
    EXPECT_GT(rank.endpoint.statistics().bytes_on_lanes, kBytes);
  });
}

TEST_P(OnLanes, AReadReturnsWhatWasWritten) {
  run(2, [](Rank& rank) {
    Buffer memory(kBytes), read(kBytes);
    const MemoryRegion region(rank.domain, memory);
    const auto target = rank.from(1, region.remote());
    for (std::uint64_t round = 0; rank.id == 0 && round < kRounds; ++round) {
      const Buffer written = pattern(kBytes, round);
      rank.finish(rank.endpoint.write(rank.other(), target, written));
      rank.finish(rank.endpoint.read(rank.other(), target, read));
      EXPECT_TRUE(read == written) << "round " << round;
    }
    rank.barrier();
    EXPECT_GT(rank.endpoint.statistics().bytes_on_lanes, kBytes);
  });
}

}  // namespace
}  // namespace sennit::test
