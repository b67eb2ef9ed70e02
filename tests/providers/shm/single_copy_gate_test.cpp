#include "providers/shm/single_copy_gate.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace sennit::shm {
namespace {

TEST(SingleCopyGate, IsOpenOnlyForUnchangedBuffersOrAfterTheBouncePoolRanOut) {
  SingleCopyGate gate;
  std::vector<std::byte> buffer(kLeastSingleCopy);
  const auto send_many = [&](bool rewritten) {
    for (int round = 0; round < 100; ++round) {
      if (rewritten) std::ranges::fill(buffer, std::byte(round));
      gate.sent(buffer);
    }
  };
  send_many(true);
  EXPECT_FALSE(gate.open());
  send_many(false);
  EXPECT_TRUE(gate.open());
  send_many(true);
  gate.bounce_pool_ran_out();
  EXPECT_TRUE(gate.open());
}

}  // namespace
}  // namespace sennit::shm
