#include <array>
#include <numeric>
#include <thread>

#include "bindings/libfabric/api/client.hpp"

namespace sennit::test {
namespace {

SENNIT_OVER_EACH_ROUTE(Messages);

ssize_t post_tagged(const Client& client, std::uint64_t tag, std::uint64_t flags, fi_context* context,
                    iovec buffer = {}) {
  const fi_msg_tagged message{.msg_iov = &buffer, .iov_count = 1, .addr = 0, .tag = tag, .context = context};
  return fi_trecvmsg(client.ep(), &message, flags);
}

/// Peeks until the message has arrived.
fi_cq_tagged_entry peek_until_found(const Client& client, std::uint64_t tag, std::uint64_t flags, fi_context* context) {
  while (true) {
    must(post_tagged(client, tag, FI_PEEK | flags, context));
    fi_cq_tagged_entry entry{};
    if (fi_cq_sread(client.queue.get(), &entry, 1, nullptr, kPatienceMs) == 1) return entry;
    must(client.next_failure().err - FI_ENOMSG);
    std::this_thread::yield();
  }
}

TEST_P(Messages, AnEntryHasTagDataSizeAndSource) {
  const Pair pair;
  std::vector<int> sent(300'000), got(sent.size() + 1);
  std::iota(sent.begin(), sent.end(), 0);
  must(fi_trecv(pair.b.ep(), got.data(), got.size() * sizeof(int), nullptr, FI_ADDR_UNSPEC, 0x100, 0xff, &got));
  must(fi_tsenddata(pair.a.ep(), sent.data(), sent.size() * sizeof(int), nullptr, 77, 0, 0x123, &sent));

  fi_addr_t source = FI_ADDR_NOTAVAIL;
  const fi_cq_tagged_entry entry = pair.b.next(&source);
  EXPECT_EQ(entry.op_context, &got);
  EXPECT_EQ(entry.flags, FI_TAGGED | FI_RECV | FI_REMOTE_CQ_DATA);
  EXPECT_EQ(entry.len, sent.size() * sizeof(int));
  EXPECT_EQ(entry.tag, 0x123u);
  EXPECT_EQ(entry.data, 77u);
  EXPECT_EQ(source, 0u);
  EXPECT_TRUE(std::equal(sent.begin(), sent.end(), got.begin()));
  EXPECT_EQ(pair.a.next().flags, FI_TAGGED | FI_SEND);
}

TEST_P(Messages, ByDefaultEvenAOneByteSendWaitsForItsReceiveAtEveryCompletionLevel) {
  const Pair pair;
  for (const std::uint64_t level : {FI_INJECT_COMPLETE, FI_TRANSMIT_COMPLETE, FI_DELIVERY_COMPLETE, FI_INJECT}) {
    char sent = 'x', got = 0;
    const iovec piece{&sent, 1};
    const fi_msg message{.msg_iov = &piece, .iov_count = 1, .context = &sent};
    must(fi_sendmsg(pair.a.ep(), &message, level));
    EXPECT_TRUE(pair.a.stays_quiet());
    must(fi_recv(pair.b.ep(), &got, 1, nullptr, 0, nullptr));
    EXPECT_EQ(pair.a.next().op_context, &sent);
    EXPECT_EQ(pair.b.settled(got), 'x');
  }
}

TEST_P(Messages, WithInjectCompletionASendWaitsForItsMatchOnlyIfItAsksForAStrongerLevel) {
  setenv("FI_SENNIT_COMPLETION", "inject", 1);
  const Pair pair;
  unsetenv("FI_SENNIT_COMPLETION");
  for (const std::uint64_t level : {0ULL, FI_INJECT_COMPLETE, FI_TRANSMIT_COMPLETE, FI_DELIVERY_COMPLETE}) {
    const bool buffered = level == 0 || level == FI_INJECT_COMPLETE;
    std::vector<char> sent(64 << 10, 'x'), got(sent.size());
    const iovec piece{sent.data(), sent.size()};
    const fi_msg message{.msg_iov = &piece, .iov_count = 1, .context = &sent};
    must(fi_sendmsg(pair.a.ep(), &message, level));
    if (buffered) {
      EXPECT_EQ(pair.a.next().op_context, &sent);
      sent.back() = 'y';
    }
    EXPECT_TRUE(pair.a.stays_quiet());
    must(fi_recv(pair.b.ep(), got.data(), got.size(), nullptr, 0, nullptr));
    if (!buffered) {
      EXPECT_EQ(pair.a.next().op_context, &sent);
    }
    EXPECT_EQ(pair.b.next().len, got.size());
    EXPECT_EQ(got.back(), 'x');
  }
}

TEST(Completion, AnUnknownLevelIsRefused) {
  setenv("FI_SENNIT_COMPLETION", "never", 1);
  EXPECT_THROW(Client(), std::runtime_error);
  unsetenv("FI_SENNIT_COMPLETION");
}

TEST_P(Messages, InjectsKeepTheirOrderAndAreCountedButNotReported) {
  constexpr int kCount = 200;
  const Pair pair({.counter_flags = FI_SEND});
  for (int i = 0; i < kCount; ++i) must(fi_tinject(pair.a.ep(), &i, sizeof(i), 0, 5));
  std::vector<int> got(kCount);
  for (int& slot : got) must(fi_trecv(pair.b.ep(), &slot, sizeof(slot), nullptr, 0, 5, 0, nullptr));
  must(fi_cntr_wait(pair.a.counter.get(), kCount, kPatienceMs));
  for (int i = 0; i < kCount; ++i) EXPECT_EQ(pair.b.settled(got)[i], i);
  EXPECT_TRUE(pair.a.stays_quiet());
}

TEST(Counters, TrywaitRefusesOnceForEachChangeThatTheClientHasNotRead) {
  const Client client;
  fid_cntr* const counter = client.counter.get();
  fid* object = &counter->fid;
  const auto try_wait = [&] { return fi_trywait(client.fabric.get(), &object, 1); };
  EXPECT_EQ(fi_cntr_read(counter), 0U);
  must(fi_cntr_add(counter, 1));
  EXPECT_EQ(fi_cntr_readerr(counter) + fi_cntr_readerr(counter), 0U);
  EXPECT_EQ(try_wait(), -FI_EAGAIN);
  EXPECT_EQ(try_wait(), 0);
  must(fi_cntr_adderr(counter, 1));
  EXPECT_EQ(fi_cntr_read(counter), 1U);
  EXPECT_EQ(try_wait(), -FI_EAGAIN);
  EXPECT_EQ(try_wait(), 0);
}

TEST_P(Messages, ListsAreGatheredAndScattered) {
  const Pair pair;
  std::string sent = "abcdef", got = "......";
  const std::array from{iovec{&sent[4], 2}, iovec{&sent[0], 4}};
  const std::array to{iovec{&got[3], 3}, iovec{&got[0], 3}};
  must(fi_recvv(pair.b.ep(), to.data(), nullptr, to.size(), 0, nullptr));
  must(fi_sendv(pair.a.ep(), from.data(), nullptr, from.size(), 0, nullptr));
  EXPECT_EQ(pair.b.next().flags, FI_MSG | FI_RECV);
  EXPECT_EQ(got, "bcdefa");
}

TEST_P(Messages, TooSmallAReceiveFailsOnBothSides) {
  const Pair pair;
  std::array<char, 3> got{};
  must(fi_trecv(pair.b.ep(), got.data(), got.size(), nullptr, 0, 1, 0, nullptr));
  must(fi_tsend(pair.a.ep(), "0123456789", 10, nullptr, 0, 1, nullptr));
  const Failure failure = pair.b.next_failure();
  EXPECT_EQ(failure.err, FI_ETRUNC);
  EXPECT_EQ(failure.len + failure.olen, 10u);
  EXPECT_EQ(pair.a.next_failure().err, FI_ETRUNC);
}

TEST_P(Messages, AReceiveIsDirectedOnlyIfThatWasAskedFor) {
  for (const bool directed : {true, false}) {
    const Pair pair({.caps = FI_MSG | (directed ? FI_DIRECTED_RECV : 0)});
    char first = 0, second = 0;
    must(fi_recv(pair.b.ep(), &first, 1, nullptr, pair.b.insert(pair.b.name()), &first));
    must(fi_recv(pair.b.ep(), &second, 1, nullptr, 0, &second));
    must(fi_inject(pair.a.ep(), "x", 1, 0));
    EXPECT_EQ(pair.b.next().op_context, directed ? &second : &first);
  }
}

TEST_P(Messages, SelectiveCompletionReportsOnlyOperationsThatAskForIt) {
  const Pair pair({.queue_flags = FI_SELECTIVE_COMPLETION});
  char sent = 'x';
  std::array<char, 2> got{};
  for (char& letter : got) must(fi_recv(pair.b.ep(), &letter, 1, nullptr, 0, nullptr));
  must(fi_send(pair.a.ep(), &sent, 1, nullptr, 0, nullptr));
  const iovec piece{&sent, 1};
  const fi_msg message{.msg_iov = &piece, .iov_count = 1, .context = &sent};
  must(fi_sendmsg(pair.a.ep(), &message, FI_COMPLETION));
  EXPECT_EQ(pair.a.next().op_context, &sent);
  EXPECT_TRUE(pair.a.stays_quiet());
  EXPECT_TRUE(pair.b.stays_quiet());
}

TEST_P(Messages, AClaimedMessageIsIdentifiedByItsContextAlone) {
  const Pair pair;
  fi_context claimed{}, discarded{};
  must(post_tagged(pair.b, 1, FI_PEEK, &claimed));
  EXPECT_EQ(pair.b.next_failure().err, FI_ENOMSG);

  must(fi_tsend(pair.a.ep(), "one", 4, nullptr, 0, 1, nullptr));
  must(fi_tsend(pair.a.ep(), "other", 6, nullptr, 0, 1, nullptr));
  EXPECT_EQ(peek_until_found(pair.b, 1, FI_CLAIM, &claimed).len, 4u);
  EXPECT_EQ(peek_until_found(pair.b, 1, FI_CLAIM, &discarded).len, 6u);
  must(post_tagged(pair.b, 99, FI_CLAIM | FI_DISCARD, &discarded));
  EXPECT_EQ(pair.b.next().op_context, &discarded);
  std::array<char, 8> got{};
  must(post_tagged(pair.b, 99, FI_CLAIM, &claimed, {got.data(), got.size()}));
  EXPECT_EQ(pair.b.next().op_context, &claimed);
  EXPECT_STREQ(got.data(), "one");
  pair.a.next(), pair.a.next();
}

TEST_P(Messages, AMultiReceiveTakesMessagesUntilItIsFull) {
  const Pair pair;
  const std::size_t least = 8;
  must(fi_setopt(&pair.b.ep()->fid, FI_OPT_ENDPOINT, FI_OPT_MIN_MULTI_RECV, &least, sizeof(least)));
  std::array<std::uint64_t, 3> got{};
  const iovec piece{got.data(), sizeof(got)};
  const fi_msg message{.msg_iov = &piece, .iov_count = 1, .addr = FI_ADDR_UNSPEC};
  must(fi_recvmsg(pair.b.ep(), &message, FI_MULTI_RECV));
  for (std::uint64_t i = 0; i < got.size(); ++i) {
    must(fi_inject(pair.a.ep(), &i, sizeof(i), 0));
    const fi_cq_tagged_entry entry = pair.b.next();
    EXPECT_EQ(entry.buf, &got[i]);
    EXPECT_EQ(got[i], i);
    EXPECT_EQ((entry.flags & FI_MULTI_RECV) != 0, i == got.size() - 1);
  }
}

TEST_P(Messages, ThreadsShareAnEndpointAndAQueue) {
  constexpr int kThreads = 3, kEach = 500;
  const Pair pair;
  std::vector<std::atomic<int>> completions(kThreads * kEach);
  std::vector<int> got(completions.size());
  const auto work = [&](int first) {
    for (int i = first; i < first + kEach; ++i) {
      const bool cut_short = i % 7 == 0;
      must(fi_trecv(pair.b.ep(), &got[i], cut_short ? 1 : sizeof(i), nullptr, 0, i, 0, &completions[i]));
      must(fi_tinject(pair.a.ep(), &i, sizeof(i), 0, i));
      fi_cq_err_entry entry{};
      while (fi_cq_sread(pair.b.queue.get(), &entry, 1, nullptr, 1) != 1) {
        if (fi_cq_readerr(pair.b.queue.get(), &entry, 0) == 1) break;
      }
      ++*static_cast<std::atomic<int>*>(entry.op_context);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < kThreads; ++thread) threads.emplace_back(work, thread * kEach);
  }
  for (const std::atomic<int>& count : completions) EXPECT_EQ(count, 1);
}

}  // namespace
}  // namespace sennit::test
