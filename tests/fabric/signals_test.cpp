// The application's signals are its own: the library installs no handler, and none is delivered to its threads.
#include <gtest/gtest.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "support/node.hpp"

namespace sennit::test {
namespace {

/// All but SIGKILL, SIGSTOP and the two that the C library keeps for itself.
constexpr std::uint64_t kOrdinarySignals = ~(1ULL << (SIGKILL - 1) | 1ULL << (SIGSTOP - 1) | 3ULL << 31);

std::uint64_t signals(const std::filesystem::path& task, std::string_view field) {
  std::ifstream status(task / "status");
  std::string word;
  while (status >> word && word != field) continue;
  status >> word;
  return std::stoull(word, nullptr, 16) & kOrdinarySignals;
}

std::set<std::filesystem::path> threads() { return {std::filesystem::directory_iterator("/proc/self/task"), {}}; }

TEST(Signals, NoneIsCaughtAndTheLibrarysThreadsBlockThemAll) {
  // A sanitizer starts a thread of its own with the first.
  std::thread([] {}).join();
  const auto ours = threads();
  const std::uint64_t caught = signals("/proc/self", "SigCgt:"), ignored = signals("/proc/self", "SigIgn:");
  const std::uint64_t blocked = signals("/proc/thread-self", "SigBlk:");
  for (const char* providers : {"shm", "udp", "direct"}) {
    Node node(private_settings(providers));
    const Peer self = node.peers.insert(node.endpoint.address());
    node.endpoint.send(self, 0, {}).check();
    node.endpoint.receive(self, 0, {}).check();
    node.finish(2);

    EXPECT_EQ(signals("/proc/self", "SigCgt:"), caught) << providers;
    EXPECT_EQ(signals("/proc/self", "SigIgn:"), ignored) << providers;
    EXPECT_EQ(signals("/proc/thread-self", "SigBlk:"), blocked) << providers;
    int started = 0;
    for (const std::filesystem::path& thread : threads()) {
      if (ours.contains(thread)) continue;
      ++started;
      EXPECT_EQ(signals(thread, "SigBlk:"), kOrdinarySignals) << providers;
    }
    EXPECT_GT(started, 0) << providers;
  }
}

}  // namespace
}  // namespace sennit::test
