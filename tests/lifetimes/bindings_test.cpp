// What a program holds about a peer through each binding, under each ending. Both are real processes.
#include <gtest/gtest.h>
#include <sennit/sennit.h>

#include "lifetimes/endings.hpp"
#include "lifetimes/keepers.hpp"
#include "support/jobs.hpp"
#include "support/node.hpp"

#ifdef SENNIT_WITH_PLUGIN
#include "bindings/libfabric/api/client.hpp"
#endif

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr Tag kNeverSent = 4;

/// Says its address, leaves `message` with the keeper, and then does as it is told and repeats that.
void act_as_peer(const Channel& test, const Address& own, const Address& keeper_address, std::string_view message) {
  Node node(Settings::from_environment(), {.address = own});
  test.put(node.endpoint.address());
  const Peer keeper = node.peers.insert(keeper_address);
  node.endpoint.inject(keeper, kUnexpected, message).check();
  Request watch = node.endpoint.async_receive(keeper, kNeverSent, {});
  while (const std::optional<std::string> order = test.get_bytes()) {
    if (order == "await the send") node.await_message(keeper, kUnmatched);
    if (order == "await the end") watch.wait();
    if (order == "send anew") node.endpoint.inject(keeper, kUnexpected, std::string_view("new")).check();
    if (order == "close") node.endpoint.close(500ms);
    if (order == "answer") {
      node.finish(node.endpoint.receive(keeper, kUnmatched, {}));
      node.finish(node.endpoint.send(keeper, kAwaited, {}));
    }
    test.put_bytes(*order);
  }
}

class BindingLifetimes : public testing::TestWithParam<std::tuple<Ending, std::string>> {
 protected:
  BindingLifetimes() {
    const Settings settings = private_settings(std::get<1>(GetParam()));
    setenv("SENNIT_PROVIDERS", settings.providers.c_str(), 1);
    setenv("SENNIT_INTERFACE", settings.interface.c_str(), 1);
    setenv("SENNIT_KEY", settings.key.c_str(), 1);
    setenv("SENNIT_PEER_TIMEOUT", (std::to_string(kPeerTimeout.count()) + "s").c_str(), 1);
#ifdef SENNIT_WITH_PLUGIN
    own_loopback();  // Chosen before any fork.
#endif
  }

  void expect_nothing_to_outlive_its_session(const std::function<void(const Channel&)>& keep) {
    const Ending ending = std::get<0>(GetParam());
    const Process keeper(keep);
    const Channel& channel = keeper.channel();
    keeper_address_ = Address::parse(channel.get_bytes().value()).value();
    peer_address_ = {keeper_address_.ip};
    start_peer("old");
    channel.put_bytes(peer_address_.to_string());
    ASSERT_EQ(channel.get_bytes(), "holding");
    order("await the send");

    channel.put_bytes(ending == Ending::fork ? "fork" : "go");
    if (ending == Ending::fork) {
      ASSERT_EQ(channel.get_bytes(), "forked");
      order("answer");
    } else if (ending == Ending::failure) {
      peer_->pause();
    } else if (ending == Ending::suspend) {
      keeper.pause();
      order("await the end");
      keeper.resume();
    } else if (ending == Ending::close) {
      order("close");
    } else {
      start_peer("new");
    }
    for (int i = 0; i < 2; ++i) EXPECT_EQ(channel.get_bytes(), ending == Ending::fork ? "ok" : "failed");

    if (ending == Ending::close) start_peer("new");
    if (ending == Ending::failure) peer_->resume(), order("await the end");
    if (ending == Ending::failure || ending == Ending::suspend) order("send anew");
    // The inject of a peer that closed in good order is the one thing that does outlive its session.
    EXPECT_EQ(channel.get_bytes(), ending == Ending::fork || ending == Ending::close ? "old" : "new");
  }

 private:
  /// Kills its predecessor.
  void start_peer(std::string_view message) {
    peer_.emplace([&](const Channel& test) { act_as_peer(test, peer_address_, keeper_address_, message); });
    peer_address_ = peer_->channel().get<Address>();
  }
  void order(std::string_view text) {
    peer_->channel().put_bytes(text);
    EXPECT_EQ(peer_->channel().get_bytes(), text);
  }

  Address keeper_address_, peer_address_;
  std::optional<Process> peer_;
};

TEST_P(BindingLifetimes, NothingInCOutlivesItsSession) { expect_nothing_to_outlive_its_session(keep_in_c); }

TEST_P(BindingLifetimes, NothingInPythonOutlivesItsSession) {
#ifndef SENNIT_WITH_PYTHON
  GTEST_SKIP() << "this build has no Python module that an interpreter can load";
#endif
  expect_nothing_to_outlive_its_session(keep_in_python);
}

TEST_P(BindingLifetimes, NothingInLibfabricOutlivesItsSession) {
#ifdef SENNIT_WITH_PLUGIN
  expect_nothing_to_outlive_its_session(keep_in_libfabric);
#else
  GTEST_SKIP() << "this build has no plug-in";
#endif
}

INSTANTIATE_TEST_SUITE_P(
    , BindingLifetimes,
    testing::Combine(testing::Values(Ending::failure, Ending::restart, Ending::fork, Ending::close, Ending::suspend),
                     testing::Values("shm", "udp")),
    [](const auto& info) { return name_of(std::get<0>(info.param)) + "_" + std::get<1>(info.param); });

// Only a job has epochs. Each rank holds a receive, a send and an unexpected message.
TEST(BindingsAcrossAnEpoch, NothingInCOutlivesItsEpoch) {
  const Settings settings = private_settings("udp");
  const auto act_as = [&](int rank, const Channel& test) {
    setenv("RANK", std::to_string(rank).c_str(), 1);
    setenv("WORLD_SIZE", "2", 1);
    setenv("SENNIT_JOB_NAME", "epochs", 1);
    setenv("MASTER_ADDR", settings.interface.c_str(), 1);
    setenv("SENNIT_KEY", settings.key.c_str(), 1);
    sennit_job* job = nullptr;
    sennit_completion done{};
    ASSERT_EQ(sennit_join_surviving(&job, 60), SENNIT_OK) << sennit_last_error();
    const int other = 1 - rank;
    ASSERT_EQ(sennit_receive(job, other, kAwaited, 0, nullptr, 0, nullptr), SENNIT_OK);
    ASSERT_EQ(sennit_send(job, other, kUnexpected, "old", 4, nullptr), SENNIT_OK);
    do ASSERT_EQ(sennit_peek(job, other, kUnexpected, SENNIT_LOOK, nullptr), SENNIT_OK);
    while (sennit_next(job, &done, 60) == SENNIT_NO_MESSAGE);
    test.put();
    test.get();

    ASSERT_EQ(sennit_revoke(job), SENNIT_OK);
    test.put();
    for (int i = 0; i < 2; ++i) {
      // The second rank may have seen the first one end its epoch before it heard why.
      const int error = sennit_next(job, &done, 60);
      EXPECT_TRUE(error == SENNIT_REVOKED || (rank == 1 && error == SENNIT_PEER_CLOSED)) << sennit_error_name(error);
    }
    int lost = 0;
    ASSERT_EQ(sennit_recover(job, 60, nullptr, &lost), SENNIT_OK) << sennit_last_error();
    char text[4] = "";
    ASSERT_EQ(sennit_inject(job, other, kUnexpected, "new", 4), SENNIT_OK);
    ASSERT_EQ(sennit_receive(job, SENNIT_ANY_PEER, kUnexpected, 0, text, sizeof text, nullptr), SENNIT_OK);
    EXPECT_EQ(sennit_next(job, &done, 60), SENNIT_OK);
    EXPECT_STREQ(text, "new");
    EXPECT_EQ(sennit_finish(job), SENNIT_OK);
    sennit_leave(job);
  };
  Process first(std::bind_front(act_as, 0)), second(std::bind_front(act_as, 1));
  for (const Process* rank : {&first, &second}) rank->channel().get();
  for (const Process* rank : {&first, &second}) rank->channel().put(), rank->channel().get();
  first.join();
  second.join();
}

TEST(BindingsAcrossAnEpoch, NothingInPythonOutlivesItsEpoch) {
#ifndef SENNIT_WITH_PYTHON
  GTEST_SKIP() << "this build has no Python module that an interpreter can load";
#endif
  expect_all_ok(shell("PYTHONPATH=" SENNIT_BUILD_DIR
                      "/python OPENBLAS_NUM_THREADS=1 sennit run -n 2 -- /usr/bin/python3 " SENNIT_SOURCE_DIR
                      "/tests/lifetimes/epoch.py"),
                2);
}

// libfabric has no epochs. Its clients begin again with new endpoints, at the same addresses and on the same queues.
TEST(BindingsAcrossAnEpoch, NothingInLibfabricOutlivesItsEndpoint) {
#ifdef SENNIT_WITH_PLUGIN
  Pair pair;
  must(fi_trecv(pair.a.ep(), nullptr, 0, nullptr, 0, kAwaited, 0, nullptr));
  must(fi_tinject(pair.b.ep(), "old", 4, 0, kUnexpected));
  must(fi_trecv(pair.a.ep(), nullptr, 0, nullptr, 0, kUnmatched, 0, nullptr));
  must(fi_tinject(pair.b.ep(), nullptr, 0, 0, kUnmatched));
  pair.a.next();  // So the message before it has come.
  for (Client* client : {&pair.a, &pair.b}) {
    *static_cast<sockaddr_in*>(client->info->src_addr) = client->name();
    client->endpoint.reset();
  }
  for (Client* client : {&pair.a, &pair.b}) client->endpoint = client->open_endpoint();

  char text[4] = "";
  must(fi_trecv(pair.a.ep(), text, sizeof text, nullptr, 0, kUnexpected, 0, nullptr));
  must(fi_tinject(pair.b.ep(), nullptr, 0, 0, kAwaited));
  must(fi_tinject(pair.b.ep(), "new", 4, 0, kUnexpected));
  EXPECT_EQ(pair.a.next().tag, kUnexpected);
  EXPECT_STREQ(pair.a.settled(text), "new");
  must(fi_trecv(pair.a.ep(), nullptr, 0, nullptr, 0, kAwaited, 0, nullptr));
  EXPECT_EQ(pair.a.next().tag, kAwaited);
#else
  GTEST_SKIP() << "this build has no plug-in";
#endif
}

}  // namespace
}  // namespace sennit::test
