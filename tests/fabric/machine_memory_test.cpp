#include "fabric/stack/machine_memory.hpp"

#include <gtest/gtest.h>

#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <barrier>
#include <thread>

#include "support/process.hpp"

namespace sennit::fabric {
namespace {

const Address kOne = Address::ipv4(0x7f000001, 1), kNeighbour = Address::ipv4(0x7f000001, 2);

constexpr std::size_t kWords = 32768;

std::uint64_t topic_of(const Secret& key, const Address& address) {
  return MachineMemory::topic_of(key, address, std::chrono::seconds(1));
}

TEST(MachineMemory, IsSharedOnlyByEndpointsWithTheSameKeyAndIpAddress) {
  const Secret key = Secret::generate();
  const MachineMemory one(topic_of(key, kOne), kWords);
  if (one.words().empty()) GTEST_SKIP() << "this system has no System V shared memory";
  one.words()[5] = 7;
  EXPECT_EQ(MachineMemory(topic_of(key, kNeighbour), kWords).words()[5], 7U);
  EXPECT_EQ(MachineMemory(topic_of(key, Address::ipv4(0x7f000002, 1)), kWords).words()[5], 0U);
  EXPECT_EQ(MachineMemory(topic_of(Secret::generate(), kNeighbour), kWords).words()[5], 0U);
}

TEST(MachineMemory, OutlivesItsKilledMakerButNotItsLastUser) {
  const Secret key = Secret::generate();
  if (MachineMemory(topic_of(key, kOne), kWords).words().empty())
    GTEST_SKIP() << "this system has no System V shared memory";
  test::Process maker([&](const test::Channel& test) {
    const MachineMemory memory(topic_of(key, kOne), kWords);
    memory.words()[5] = 7;
    test.put();
    test.get();
  });
  maker.channel().get();
  {
    const MachineMemory user(topic_of(key, kNeighbour), kWords);
    maker.kill();
    EXPECT_EQ(MachineMemory(topic_of(key, kOne), kWords).words()[5], 7U);
  }
  EXPECT_EQ(MachineMemory(topic_of(key, kOne), kWords).words()[5], 0U);
}

TEST(MachineMemory, LeavesAnotherProgramsSegmentOfTheSameSizeAlone) {
  const Secret key = Secret::generate();
  shmid_ds ours{};
  {
    const MachineMemory memory(topic_of(key, kOne), kWords);
    if (memory.words().empty()) GTEST_SKIP() << "this system has no System V shared memory";
    shm_info totals{};
    int index = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&totals));
    while (shmctl(index, SHM_STAT, &ours) < 0 || ours.shm_cpid != getpid()) ASSERT_GE(--index, 0);
  }
  const int id = shmget(IPC_PRIVATE, ours.shm_segsz, 0600);
  const auto* foreign = static_cast<const char*>(shmat(id, nullptr, 0));
  shmctl(id, IPC_RMID, nullptr);
  MachineMemory(topic_of(key, kOne), kWords).words()[5] = 7;
  EXPECT_EQ(std::count(foreign, foreign + ours.shm_segsz, 0), ours.shm_segsz);
  shmdt(foreign);
}

TEST(MachineMemory, AllWhoComeAtTheSameMomentShareOneSegment) {
  constexpr std::size_t kUsers = 8;
  if (MachineMemory(topic_of(Secret::generate(), kOne), kWords).words().empty())
    GTEST_SKIP() << "this system has no System V shared memory";
  for (int round = 0; round < 100; ++round) {
    const Secret key = Secret::generate();
    std::barrier together(kUsers);
    std::vector<std::jthread> users;
    while (users.size() < kUsers) {
      users.emplace_back([&] {
        together.arrive_and_wait();
        const MachineMemory memory(topic_of(key, kOne), kWords);
        ++std::atomic_ref(memory.words()[5]);
        together.arrive_and_wait();
        EXPECT_EQ(std::atomic_ref(memory.words()[5]), kUsers);
      });
    }
  }
}

}  // namespace
}  // namespace sennit::fabric
