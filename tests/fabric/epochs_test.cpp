// `Endpoint::successor`: the sockets pass to the next epoch, and nothing else does.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/socket_address.hpp"
#include "providers/udp/udp_provider.hpp"
#include "support/node.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

void begin_epoch(Node& node, std::uint32_t epoch) {
  node.endpoint = node.endpoint.successor(node.peers, node.queue, epoch);
}

class Epochs : public testing::TestWithParam<const char*> {
 protected:
  void expect_exchange(int value) {
    int got = 0;
    b.endpoint.receive(kAnyPeer, 1, bytes_of(got)).check();
    a.finish(a.endpoint.send(to_b, 1, bytes_of(value)));
    b.finish(1);
    EXPECT_EQ(got, value);
  }

  const Settings settings = private_settings(GetParam());
  Node a{settings, {.peers_have_started = true}}, b{settings, {.peers_have_started = true}};
  const Peer to_b = a.peers.insert(b.endpoint.address());
};

TEST_P(Epochs, WhatWasPendingIsRevokedAndWhatWasUnexpectedIsGone) {
  const int old_value = 1;
  const std::vector<std::byte> large(8 << 20);
  a.endpoint.inject(to_b, 1, bytes_of(old_value)).check();
  b.await_message(kAnyPeer, 1);
  a.endpoint.send(to_b, 1, large).check();
  begin_epoch(a, 1);
  EXPECT_EQ(a.next().status, Errc::revoked);
  begin_epoch(b, 1);
  expect_exchange(2);
}

TEST_P(Epochs, AClaimFromAnEarlierEpochNamesNoMessageOfThisOne) {
  const auto claim_message = [&](int value) {
    a.endpoint.inject(to_b, 1, bytes_of(value)).check();
    return b.await_message(kAnyPeer, 1, PeekAction::claim).claim;
  };
  const Claim old_claim = claim_message(1);
  begin_epoch(a, 1);
  begin_epoch(b, 1);
  const Claim claim = claim_message(2);
  int got = 0;
  ASSERT_EQ(b.endpoint.receive_claimed(old_claim, bytes_of(got)), Errc::invalid_argument);
  ASSERT_EQ(b.endpoint.discard(old_claim), Errc::invalid_argument);
  b.finish(b.endpoint.receive_claimed(claim, bytes_of(got)));
  EXPECT_EQ(got, 2);
}

TEST_P(Epochs, ASendToAPeerInAnEarlierEpochWaitsQuietlyUntilItCatchesUp) {
  expect_exchange(1);
  begin_epoch(a, 2);
  const int value = 2;
  int got = 0;
  a.endpoint.send(to_b, 1, bytes_of(value)).check();
  for (const std::uint32_t epoch : {1, 2}) {
    EXPECT_FALSE(a.queue.next(100ms));
    EXPECT_EQ(b.endpoint.statistics().dropped_foreign, 0);
    begin_epoch(b, epoch);
  }
  b.finish(b.endpoint.receive(kAnyPeer, 1, bytes_of(got)));
  a.finish(1);
  EXPECT_EQ(got, value);
}

TEST_P(Epochs, ASendToANamedIncarnationInAnEarlierEpochSucceedsOnceItCatchesUp) {
  a.peers.insert(b.endpoint.address(), b.endpoint.incarnation());
  begin_epoch(a, 1);
  const int value = 2;
  int got = 0;
  a.endpoint.send(to_b, 1, bytes_of(value)).check();
  EXPECT_FALSE(a.queue.next(50ms));
  begin_epoch(b, 1);
  b.endpoint.receive(kAnyPeer, 1, bytes_of(got)).check();
  a.finish(1);
  b.finish(1);
  EXPECT_EQ(got, value);
}

TEST_P(Epochs, ASendToAPeerInALaterEpochStaysPendingUntilItIsRevoked) {
  begin_epoch(b, 1);
  int got = 0;
  b.endpoint.receive(kAnyPeer, 1, bytes_of(got)).check();
  a.endpoint.send(to_b, 1, {}).check();
  EXPECT_FALSE(a.queue.next(200ms));
  a.endpoint.end_epoch();
  EXPECT_EQ(a.next().status, Errc::revoked);
  EXPECT_FALSE(b.queue.next(0s));
}

TEST_P(Epochs, APeerThatEndsItsEpochFirstIsNotReportedAsFailed) {
  expect_exchange(1);
  const std::vector<std::byte> large(8 << 20);
  std::vector<std::byte> buffer(large.size());
  a.endpoint.receive(to_b, 1, buffer).check();
  a.endpoint.send(to_b, 2, large).check();
  b.await_message(kAnyPeer, 2);
  begin_epoch(b, 1);
  EXPECT_FALSE(a.queue.next(200ms));
  a.endpoint.send(to_b, 3, {}).check();
  EXPECT_FALSE(a.queue.next(200ms));
  EXPECT_FALSE(a.endpoint.next_event());
  a.endpoint.end_epoch(Status(Errc::revoked).caused_by(7));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(a.next().failed_rank(), 7);
}

TEST_P(Epochs, APeerThatHasLeftTheEpochIsGivenUpAsASilentOneIs) {
  Settings impatient = settings;
  impatient.peer_timeout = 1s;
  Node left_behind(impatient);
  const Peer peer = left_behind.peers.insert(b.endpoint.address());
  left_behind.endpoint.inject(peer, 1, {}).check();
  b.finish(b.endpoint.receive(kAnyPeer, 1, {}));
  left_behind.endpoint.flush().check();
  begin_epoch(b, 1);
  EXPECT_EQ(left_behind.outcome(left_behind.endpoint.receive(peer, 1, {})), Errc::peer_unreachable);
}

TEST_P(Epochs, TheAddressIsHeldBetweenEpochsAndThroughAFailureToBeginOne) {
  const Address address = b.endpoint.address();
  b.endpoint.end_epoch();
  Domain other(b.fabric);
  AddressVector foreign_peers(other);
  EXPECT_THROW((void)b.endpoint.successor(foreign_peers, b.queue, 1), Error);
  EXPECT_THROW(Endpoint(other, {.address = address}), Error);
  begin_epoch(b, 1);
  begin_epoch(a, 1);
  expect_exchange(1);
  b.endpoint.close();
  EXPECT_NO_THROW(Endpoint(other, {.address = address}));
}

TEST_P(Epochs, TheSuccessorOfAnAbortedEndpointBindsItsAddressAgain) {
  b.endpoint.abort();
  begin_epoch(b, 1);
  begin_epoch(a, 1);
  expect_exchange(1);
}

INSTANTIATE_TEST_SUITE_P(, Epochs, testing::Values("shm", "udp", "direct", "shm,udp"));

TEST(EpochsAfterAnAbort, ARecordedNoticeOfTheVacancyEndsNoSessionWithTheSuccessor) {
  const Settings settings = private_settings("udp");
  Node a(settings), b(settings, {.peers_have_started = true});
  const Address address = b.endpoint.address();
  const FileDescriptor stranger(::socket(AF_INET, SOCK_DGRAM, 0));
  const auto send_to = [&](const Address& to, ConstBytes packet) {
    const SocketAddress remote = SocketAddress::from(to);
    ::sendto(stranger.get(), packet.data(), packet.size(), 0, &remote.generic, remote.size());
  };
  b.endpoint.abort();
  wire::ExitNotice::Packet notice{};
  for (const Time deadline = now() + kPatience;
       ::recv(stranger.get(), notice.data(), notice.size(), MSG_DONTWAIT) < 0;) {
    ASSERT_LT(now(), deadline);
    send_to(address, notice);
    std::this_thread::sleep_for(10ms);
  }

  begin_epoch(a, 1);
  begin_epoch(b, 1);
  const Peer to_b = a.peers.insert(address);
  a.endpoint.send(to_b, 1, {}).check();
  b.await_message(kAnyPeer, 1);
  send_to(a.endpoint.address(), notice);
  b.finish(b.endpoint.receive(kAnyPeer, 1, {}));
  EXPECT_EQ(a.next().status, Errc::ok);
}

TEST(EpochsAfterAnAbort, TheExitOfTheSuccessorIsStillProved) {
  const Settings settings = private_settings("udp");
  Node a(settings, {.epoch = 1}), b(settings, {.peers_have_started = true, .epoch = 1});
  a.endpoint.send(a.peers.insert(b.endpoint.address()), 1, {}).check();
  b.await_message(kAnyPeer, 1);
  b.endpoint.abort();
  EXPECT_EQ(a.next().status, Errc::peer_exited);
}

/// What an epoch has left with a provider.
struct Ledger {
  std::atomic<int> opened = 0, registered = 0, unfinished = 0;
  std::atomic<bool> stuck = false;
};

/// A user's provider that needs registration. Its slow device finishes one burst each time that it is asked.
class SlowDevice final : public DatagramProvider {
 public:
  SlowDevice(const Settings& settings, Ledger& ledger) : inner_(udp::make_provider(settings)), ledger_(ledger) {
    ++ledger_.opened;
    ledger_.unfinished = 0;
  }
  Address address() const override { return inner_->address(); }
  ProviderLimits limits() const override {
    ProviderLimits limits = inner_->limits();
    limits.needs_registration = true;
    return limits;
  }
  std::size_t send(std::span<const Burst> bursts) override {
    const std::size_t count = inner_->send(bursts);
    ledger_.unfinished += static_cast<int>(count);
    return count;
  }
  std::size_t unfinished_sends() override {
    if (ledger_.unfinished != 0 && !ledger_.stuck) --ledger_.unfinished;
    return ledger_.unfinished;
  }
  std::size_t receive(std::span<Arrival> arrivals) override { return inner_->receive(arrivals); }
  int wait_descriptor() const override { return inner_->wait_descriptor(); }
  bool prepare_to_sleep() override { return ledger_.unfinished == 0 || ledger_.stuck; }
  std::optional<MemoryKey> register_memory(ConstBytes) override { return MemoryKey(++ledger_.registered); }
  void deregister_memory(MemoryKey) override { --ledger_.registered; }

 private:
  std::unique_ptr<DatagramProvider> inner_;
  Ledger& ledger_;
};

Node slow_node(Settings settings, Ledger& ledger) {
  settings.providers = "slow";
  return Node(settings, {}, [&](Fabric& fabric) {
    fabric.add_provider("slow", [&ledger](const Settings& own) { return std::make_unique<SlowDevice>(own, ledger); });
  });
}

TEST(EpochsOnAUsersProvider, TheProviderIsOpenedOnceAndGetsItsResourcesBack) {
  const Settings settings = private_settings("udp");
  std::vector<std::byte> sent(32 << 20), got(sent.size());
  Ledger ledger;
  Node a = slow_node(settings, ledger), b(settings);
  b.endpoint.receive(kAnyPeer, 1, got).check();
  a.endpoint.send(a.peers.insert(b.endpoint.address()), 1, sent).check();
  while (b.endpoint.statistics().bytes_received < (1 << 20)) std::this_thread::sleep_for(1ms);
  a.endpoint.end_epoch();
  EXPECT_EQ(ledger.registered, 0);
  EXPECT_EQ(ledger.unfinished, 0);
  begin_epoch(a, 1);
  EXPECT_EQ(ledger.opened, 1);
  b.endpoint.abort();
}

TEST(EpochsOnAUsersProvider, AProviderWhoseSendsNeverFinishIsOpenedAgain) {
  Settings settings = private_settings("udp");
  settings.peer_timeout = 1s;
  Ledger ledger{.stuck = true};
  Node a = slow_node(settings, ledger), b(settings);
  a.endpoint.inject(a.peers.insert(b.endpoint.address()), 1, {}).check();
  while (ledger.unfinished == 0) std::this_thread::sleep_for(1ms);
  begin_epoch(a, 1);
  EXPECT_EQ(ledger.opened, 2);
  b.endpoint.abort();
}

}  // namespace
}  // namespace sennit::test
