#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

long wake_ups() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}

// Each sends at most two keepalives a second, and each of those wakes both.
TEST(IdlePeers, WakeOnlyForOneKeepaliveInEachInterval) {
  const Settings settings = private_settings("shm");
  Node a(settings), b(settings);
  a.endpoint.receive(a.peers.insert(b.endpoint.address()), 1, {}).check();
  b.endpoint.receive(b.peers.insert(a.endpoint.address()), 1, {}).check();
  std::this_thread::sleep_for(600ms);
  const auto began = std::chrono::steady_clock::now();
  const long before = wake_ups();
  std::this_thread::sleep_for(2s);
  const long woken = wake_ups() - before;
  EXPECT_LT(woken, 15 * (std::chrono::steady_clock::now() - began) / 1s);
}

}  // namespace
}  // namespace sennit::test
