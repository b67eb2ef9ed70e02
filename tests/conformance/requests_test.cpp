#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

TEST_P(Conformance, RequestsBypassTheQueueAndKeepTheirContextAndCounter) {
  run(2, [](Rank& self) {
    const std::vector<int> sent(100'000, self.id + 1);
    std::vector<int> got(sent.size());
    Counter counter(self.domain);
    Request requests[] = {self.endpoint.async_receive(self.other(), 1, got, {.context = &got, .counter = &counter}),
                          self.endpoint.async_send(self.other(), 1, sent, {.quiet = true}), Request()};
    wait_all(requests).check();
    const Completion received = requests[0].wait();
    EXPECT_TRUE(requests[1].test());
    EXPECT_EQ(received.context, &got);
    EXPECT_EQ(received.peer, self.other());
    EXPECT_EQ(got, std::vector<int>(sent.size(), 2 - self.id));
    EXPECT_EQ(counter.value(), 1U);
    EXPECT_TRUE(self.stays_quiet());
  });
}

TEST_P(Conformance, WaitAnyReturnsEachRequestOnceInTheOrderTheyEnd) {
  run(2, [](Rank& self) {
    std::vector<Request> requests;
    for (Tag tag = 0; tag < 3 && self.id == 0; ++tag)
      requests.push_back(self.endpoint.async_receive(kAnyPeer, tag, {}));
    EXPECT_FALSE(wait_any(requests, 1ms));
    for (const std::size_t tag : {2, 0, 1}) {
      self.barrier();
      if (self.id == 1) {
        self.endpoint.async_send(self.other(), tag, {}).wait().check();
      } else {
        EXPECT_EQ(wait_any(requests), tag);
      }
    }
    EXPECT_FALSE(wait_any(requests));
  });
}

TEST_P(Conformance, AnAsyncRequestReportsAnUnknownPeerATimeoutACancelAndItsEndpointsClosing) {
  run(1, [](Rank& self) {
    EXPECT_EQ(self.endpoint.async_send(Peer(9), 1, {}).wait().status.code(), Errc::unknown_peer);
    Request requests[] = {self.endpoint.async_receive(kAnyPeer, 5, {}), self.endpoint.async_receive(kAnyPeer, 6, {})};
    EXPECT_FALSE(requests[0].test());
    EXPECT_THAT(wait_all(requests, 1ms).describe(), testing::HasSubstr("receive from any peer, tag 0x5"));
    EXPECT_TRUE(requests[1].cancel());
    EXPECT_EQ(requests[0].wait(0ms).status.code(), Errc::timed_out);
    self.endpoint.async_receive(kAnyPeer, 7, {}).detach();
    self.endpoint.close();
    EXPECT_EQ(requests[0].wait().status.code(), Errc::canceled);
  });
}

TEST_P(Conformance, DestroyingARequestCancelsAReceiveAndWaitsForASend) {
  run(
      [](Rank& self) {
        self.barrier();
        const std::vector<int> sent(1 << 18, 7);
        const Request dropped = self.endpoint.async_send(self.other(), 1, sent);
      },
      [](Rank& self) {
        std::vector<int> got(1 << 18);
        {
          const Request dropped = self.endpoint.async_receive(self.other(), 1, {});
        }
        self.barrier();
        std::this_thread::sleep_for(20ms);
        self.endpoint.async_receive(self.other(), 1, got).wait().check();
        EXPECT_EQ(got, std::vector<int>(got.size(), 7));
      });
}

Task<int> exchange(Rank& self, Tag tag, int mine) {
  int theirs = 0;
  Request arrival = self.endpoint.async_receive(self.other(), tag, bytes_of(theirs));
  (co_await self.endpoint.async_send(self.other(), tag, bytes_of(mine))).check();
  (co_await arrival).check();
  co_return theirs;
}

Task<int> exchange_many(Rank& self) {
  std::vector<Task<int>> tasks;
  for (int i = 1; i <= 100; ++i) tasks.push_back(exchange(self, self.id == 0 ? i : 101 - i, i));
  int sum = 0;
  for (Task<int>& task : tasks) sum += co_await task;
  co_return sum;
}

Task<> receive_once(Rank& self, Peer from) { (co_await self.endpoint.async_receive(from, 999, {})).check(); }

TEST_P(Conformance, CoroutinesAwaitRequestsConcurrently) {
  run(2, [](Rank& self) {
    {
      const Task<> abandoned = receive_once(self, kAnyPeer);
    }
    EXPECT_EQ(resume_coroutines(), 0U);
    EXPECT_EQ(exchange_many(self).get(), 5050);
    EXPECT_THROW(receive_once(self, Peer(9)).get(), Error);
  });
}

Task<std::thread::id> thread_after(Request request) {
  co_await request;
  co_return std::this_thread::get_id();
}

// At exit, a static object's destructor is in the same position.
TEST_P(Conformance, CoroutinesResumeWhileTheirThreadsObjectsAreDestroyed) {
  run(1, [](Rank& self) {
    struct Finisher {
      ~Finisher() {
        promise.complete({});
        EXPECT_EQ(resume_coroutines(), 1U);
      }
      RequestPromise promise;
      std::optional<Task<std::thread::id>> task{};
    };
    std::jthread([&] {
      thread_local Finisher finisher{RequestPromise(self.domain)};
      finisher.task.emplace(thread_after(finisher.promise.request()));
    });
  });
}

TEST_P(Conformance, PromisesOfSeveralDomainsCanBeCompletedFromAnotherThread) {
  run(1, [](Rank& self) {
    Domain second(self.fabric);
    RequestPromise never(self.domain), first(second), last(second);
    Request requests[] = {never.request(), first.request()};
    const Task<std::thread::id> waiting = thread_after(self.endpoint.async_receive(kAnyPeer, 1, {}));
    Task<std::thread::id> task = thread_after(last.request());
    const std::jthread other([&] {
      for (RequestPromise* promise : {&first, &last}) {
        std::this_thread::sleep_for(10ms);
        promise->complete({.size = 3});
      }
    });
    EXPECT_EQ(wait_any(requests), 1U);
    EXPECT_EQ(requests[1].wait().size, 3U);
    EXPECT_EQ(task.get(), std::this_thread::get_id());
    never.complete({});
  });
}

}  // namespace
}  // namespace sennit::test
