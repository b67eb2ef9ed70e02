#include "fabric/machine_memory.hpp"

#include <gtest/gtest.h>

#include "support/process.hpp"

namespace sennit::fabric {
namespace {

const Address kOne = Address::ipv4(0x7f000001, 1), kNeighbour = Address::ipv4(0x7f000001, 2);

TEST(MachineMemory, IsSharedOnlyByEndpointsWithTheSameKeyAndIpAddress) {
  const Secret key = Secret::generate();
  const MachineMemory one(key, kOne);
  if (one.words().empty()) GTEST_SKIP() << "this system has no System V shared memory";
  one.words()[5] = 7;
  EXPECT_EQ(MachineMemory(key, kNeighbour).words()[5], 7U);
  EXPECT_EQ(MachineMemory(key, Address::ipv4(0x7f000002, 1)).words()[5], 0U);
  EXPECT_EQ(MachineMemory(Secret::generate(), kNeighbour).words()[5], 0U);
}

TEST(MachineMemory, OutlivesItsKilledMakerButNotItsLastUser) {
  const Secret key = Secret::generate();
  if (MachineMemory(key, kOne).words().empty()) GTEST_SKIP() << "this system has no System V shared memory";
  test::Process maker([&](const test::Channel& test) {
    const MachineMemory memory(key, kOne);
    memory.words()[5] = 7;
    test.put();
    test.get();
  });
  maker.channel().get();
  {
    const MachineMemory user(key, kNeighbour);
    maker.kill();
    EXPECT_EQ(MachineMemory(key, kOne).words()[5], 7U);
  }
  EXPECT_EQ(MachineMemory(key, kOne).words()[5], 0U);
}

}  // namespace
}  // namespace sennit::fabric
