#include <gtest/gtest.h>

#include <thread>

#include "job/bootstrap/bootstrap_server.hpp"
#include "out_of_memory/scarcity.hpp"

namespace sennit::test {
namespace {

using bootstrap::BootstrapServer, bootstrap::Mailbox, bootstrap::kAnswerTag, bootstrap::kRequestTag;
using namespace std::chrono_literals;

TEST(OutOfMemory, TheBootstrapServerGoesOnServing) {
  Settings settings;
  settings.key = "a key";
  settings.providers = "udp";
  Fabric fabric(settings);
  const BootstrapServer server(fabric, Address{fabric.default_address().ip}, 2, 0);
  Domain domain(fabric);
  const auto ask = [&] {
    auto asker = std::make_unique<Mailbox>(domain, Address{fabric.default_address().ip});
    asker->expect(std::nullopt, kAnswerTag, bootstrap::max_answer_bytes(2));
    asker->send(server.address(), kRequestTag,
                encode(bootstrap::Request{.kind = bootstrap::Request::Kind::refresh, .reply_to = asker->address()}));
    return asker;
  };
  for (long allocation = 1; allocation <= 40; ++allocation) {
    // Memory runs out on every thread while this question is on its way.
    const auto unlucky = ask();
    stays_out = true;
    allocations_left = allocation;
    std::this_thread::sleep_for(10ms);
    allocations_left = 0;
    stays_out = ran_out = false;
    unlucky->endpoint().abort();

    bool answered = false;
    for (const Time deadline = now() + 60s; !answered && now() < deadline;) {
      const auto asker = ask();
      while (const auto result = answered ? std::nullopt : asker->next(now() + 200ms))
        answered = result->received(kAnswerTag) && decode_answer(*result->message);
      asker->endpoint().abort();
    }
    ASSERT_TRUE(answered) << "after allocation " << allocation;
  }
}

}  // namespace
}  // namespace sennit::test
