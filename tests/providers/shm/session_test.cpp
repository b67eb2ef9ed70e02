#include <gmock/gmock.h>

#include <fstream>
#include <list>
#include <thread>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/station.hpp"
#include "support/descriptors.hpp"
#include "support/process.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kShortTimeout = 600ms;

bool woken(Station& station) { return test::is_readable(station.transport().wait_descriptor()); }

void fall_asleep(Station& station) {
  ASSERT_TRUE(run_until({&station}, [&] { return station.transport().prepare_to_sleep() && !woken(station); }));
}

TEST(Session, CarriesEverySizeInOrderBothWays) {
  Station a, b;
  Random random(2);
  ASSERT_NO_FATAL_FAILURE(exchange_both_ways(a, b, [&] { return random.below(std::size_t{1} << random.below(19)); }));
}

TEST(Session, ReachesItself) {
  Station a;
  EXPECT_TRUE(delivers(a, a, 3 * kBouncePoolBytes));
}

TEST(Session, SimultaneousConnectsOpenOneSessionWhateverTheInterleaving) {
  Random random(3);
  for (int trial = 0; trial < 200; ++trial) {
    Station a, b;
    a.send(b.address(), 10);
    b.send(a.address(), 10);
    Station::Log &at_a = a.log(b.address()), &at_b = b.log(a.address());
    for (int i = 0; i < 12; ++i) (random.chance(0.5) ? a : b).step();
    ASSERT_TRUE(run_until({&a, &b}, [&] { return at_a.received == 10 && at_b.received == 10; }));
    ASSERT_EQ(at_a.opened + at_b.opened, 2);
    ASSERT_EQ(at_a.endings.size() + at_b.endings.size(), 0U);
  }
}

TEST(Session, LocatesPeers) {
  Station a, b, outsider({.key = "another key"});
  EXPECT_EQ(a.transport().locate(a.index_of(b.address())), Presence::ours);
  EXPECT_EQ(a.transport().locate(a.index_of(outsider.address())), Presence::foreign);
  EXPECT_EQ(a.transport().locate(a.index_of(fresh_address())), Presence::absent);
  EXPECT_THROW(Station({.address = a.address()}), Error);
  EXPECT_EQ(obstacle(), std::nullopt);
}

TEST(Session, AnAddressWithNoListenerFailsWithNoRoute) {
  Station a;
  const Address nobody = fresh_address();
  a.send(nobody, 1);
  ASSERT_TRUE(ends(a, nobody));
  EXPECT_THAT(a.log(nobody).endings, ElementsAre(Errc::no_route));
}

TEST(Session, AnotherKeyIsRefusedAndLeavesNoTrace) {
  Station a, outsider({.key = "another key"});
  outsider.send(a.address(), 1);
  ASSERT_TRUE(run_until({&a, &outsider}, [&] { return !outsider.log(a.address()).endings.empty(); }));
  EXPECT_THAT(outsider.log(a.address()).endings, ElementsAre(Errc::peer_refused));
  EXPECT_EQ(a.known_peers(), 0U);
}

TEST(Session, APeerPausedFromTheStartTimesOutAndIsReachableLater) {
  Station a({.peer_timeout = kShortTimeout}), b;
  a.send(b.address(), 1);
  ASSERT_TRUE(ends(a, b.address()));
  EXPECT_THAT(a.log(b.address()).endings, ElementsAre(Errc::peer_unreachable));
  EXPECT_TRUE(delivers(a, b, 100));
}

TEST(Session, AFrameThatWaitedThroughOurOwnPauseDoesNotRenewTheDeadline) {
  Station a({.peer_timeout = 850ms}), b;
  ASSERT_TRUE(delivers(a, b, 1));
  a.await(b.address());
  Time clock = now();
  const auto run_for = [&](Duration span) {
    for (const Time end = clock + span; clock < end; clock += 1ms) {
      a.transport().receive(clock);
      a.transport().transmit(clock, Moment::posting);
    }
  };
  run_for(10ms);
  b.send(a.address(), 1);
  b.step();
  clock += 600ms;
  run_for(390ms);
  EXPECT_EQ(a.log(b.address()).received, 1U);
  EXPECT_THAT(a.log(b.address()).endings, ElementsAre(Errc::peer_unreachable));
}

/// Runs a station alone for so long, on a clock of the test's own.
void run_alone(Station& station, Time& clock, Duration span) {
  for (const Time end = clock + span; clock < end; clock += 1ms) {
    station.transport().receive(clock);
    station.transport().transmit(clock, Moment::waiting);
  }
}

TEST(Session, APeerThatTakesMostOfTheTimeoutForEachStepOfTheHandshakeIsNotGivenUp) {
  Station a, b;
  a.send(b.address(), 1);
  Time clock = now();
  for (int step = 0; step < 3; ++step) {
    run_alone(a, clock, 6s);
    run_alone(b, clock, 5ms);
  }
  EXPECT_THAT(a.log(b.address()).endings, IsEmpty());
  EXPECT_EQ(b.log(a.address()).received, 1U);
}

TEST(Session, APeerThatStopsInMidHandshakeIsGivenUpOneTimeoutLater) {
  for (const Duration own_pause : {0s, 5s}) {
    Station a, b;
    a.send(b.address(), 1);
    Time clock = now();
    run_alone(a, clock, 2s);
    run_alone(b, clock, 5ms);
    run_alone(a, clock += own_pause, 9900ms - own_pause);
    EXPECT_THAT(a.log(b.address()).endings, ElementsAre(Errc::peer_unreachable));
  }
}

TEST(Session, AnIdlePeersSilenceCountsFromTheLastProbeThatItAnswered) {
  Station a, b;
  ASSERT_TRUE(delivers(a, b, 1));
  a.await(b.address());
  Duration longest{};
  for (Time clock = now(), settled = clock + 2s; clock < settled + 5s;) {
    run_alone(a, clock, 1ms);
    run_alone(b, clock, 1ms);
    if (clock > settled) longest = std::max(longest, a.transport().silence_of(a.index_of(b.address()), clock));
  }
  EXPECT_LT(longest, 700ms);
}

TEST(Session, ManyPausedPeersDoNotBlockConnectingToAHealthyOne) {
  Station a({.peer_timeout = 1h}), b;
  std::list<Station> paused(100);
  for (Station& peer : paused) a.send(peer.address(), 1);
  EXPECT_TRUE(delivers(a, b, 100));
}

TEST(Session, AnIdlePeerThatAnswersIsNotDead) {
  Station a({.peer_timeout = kShortTimeout}), b;
  a.await(b.address());
  const Time end = now() + 3 * kShortTimeout;
  run_until({&a, &b}, [&] { return now() > end; });
  EXPECT_THAT(a.log(b.address()).endings, IsEmpty());
}

TEST(Session, ADeadPeerThatNothingWaitsForIsUnmapped) {
  const auto mappings = [] {
    std::ifstream maps("/proc/self/maps");
    int count = 0;
    for (std::string line; std::getline(maps, line);) count += line.find("/memfd:sennit ") != std::string::npos;
    return count;
  };
  Station hub({.peer_timeout = kShortTimeout});
  const int before = mappings();
  const Address address = fresh_address();
  test::Process client([&](const test::Channel& test) {
    Station station({.address = address});
    station.send(hub.address(), 100);
    run_until({&station}, [] { return false; });
    test.put();
  });
  ASSERT_TRUE(run_until({&hub}, [&] { return hub.log(address).received == 100; }));
  // Until the watch that began with the session has lapsed.
  const Time idle = now() + kShortTimeout;
  run_until({&hub}, [&] { return now() > idle; });
  EXPECT_GT(mappings(), before);
  client.kill();
  ASSERT_TRUE(ends(hub, address));
  EXPECT_THAT(hub.log(address).endings, ElementsAre(Errc::peer_exited));
  EXPECT_EQ(mappings(), before);
}

TEST(Session, APausedPeerThatNothingWaitsForKeepsItsSession) {
  Station a({.peer_timeout = kShortTimeout}), b;
  ASSERT_TRUE(delivers(a, b, 1));
  const Time end = now() + 2 * kShortTimeout;
  run_until({&a}, [&] { return now() > end; });
  EXPECT_THAT(a.log(b.address()).endings, IsEmpty());
}

// Liveness counts in milliseconds that wrap after 49.7 days.
TEST(Session, APausedPeerIsGivenUpHoweverLongTheMachineHasRun) {
  for (const int days : {10, 30, 45, 80}) {
    Station a({.peer_timeout = kShortTimeout, .clock_ahead = days * 24h - now().time_since_epoch()}), b;
    ASSERT_TRUE(delivers(a, b, 1));
    a.await(b.address());
    ASSERT_TRUE(ends(a, b.address())) << "after " << days << " days";
  }
}

TEST(Session, AfterALongPauseNothingOldArrivesAndANewSessionOpens) {
  Station a({.peer_timeout = kShortTimeout}), b;
  ASSERT_TRUE(delivers(a, b, 1));
  a.send(b.address(), 100);
  ASSERT_TRUE(ends(a, b.address()));
  ASSERT_TRUE(ends(b, a.address()));
  EXPECT_THAT(b.log(a.address()).endings, ElementsAre(Errc::session_reset));
  EXPECT_EQ(b.log(a.address()).received, 1U);
  EXPECT_TRUE(delivers(a, b, 100));
  EXPECT_EQ(a.log(b.address()).new_incarnations, 0);
}

TEST(Session, AReaderPausedInMidCopyStillFindsItsBytes) {
  Station a({.peer_timeout = kShortTimeout}), b, c;
  ASSERT_TRUE(delivers(a, b, 1));
  b.before_copy = [&] {
    ASSERT_TRUE(ends(a, b.address()));
    EXPECT_TRUE(delivers(a, c, 4 * kBouncePoolBytes));
  };
  a.send(b.address(), kBlockBytes);
  a.step();
  ASSERT_TRUE(ends(b, a.address()));
  EXPECT_EQ(b.log(a.address()).received, 1 + kBlockBytes);
  EXPECT_EQ(b.log(a.address()).wrong, 0U);
}

// Neither peer answers. One runs now and then, and the other is paused.
TEST(Session, WhileSlowHandshakesSucceedAPeerThatRunsIsWaitedForAndAPausedOneIsNot) {
  const auto late_peer = [](const test::Channel& test) {
    Station station;
    test.put(station.address());
    while (!test::is_readable(test.descriptor())) std::this_thread::sleep_for(20ms);
    const auto caller = test.get<Address>();
    ASSERT_TRUE(run_until({&station}, [&] { return station.log(caller).received == 1; }));
  };
  test::Process running(late_peer), paused(late_peer);
  const auto at_running = running.channel().get<Address>(), at_paused = paused.channel().get<Address>();
  paused.pause();
  Station a({.peer_timeout = 5s});
  for (const Address& peer : {at_running, at_paused}) a.send(peer, 1);
  const Time began = now();
  while (now() - began < (a.log(at_paused).endings.empty() ? 30s : 8s)) {
    Station slow;
    a.send(slow.address(), 1);
    const Time answers_at = now() + 1100ms;
    run_until({&a}, [&] { return now() > answers_at; });
    ASSERT_TRUE(run_until({&a, &slow}, [&] { return slow.log(a.address()).received == 1; }));
  }
  EXPECT_THAT(a.log(at_paused).endings, ElementsAre(Errc::peer_unreachable));
  ASSERT_THAT(a.log(at_running).endings, IsEmpty());
  running.channel().put(a.address());
  ASSERT_TRUE(run_until({&a}, [&] { return a.log(at_running).sent == 1; }));
  running.join();
  paused.kill();
}

TEST(Session, PausedPeersThatHoldEveryBlockStarveNobody) {
  Station a({.peer_timeout = 1h}), b;
  std::list<Station> paused(12);
  for (Station& peer : paused) {
    ASSERT_TRUE(delivers(a, peer, 1));
    a.send(peer.address(), kBouncePoolBytes);
  }
  EXPECT_TRUE(delivers(a, b, kBouncePoolBytes));
}

/// The library's shared memory that has pages, if all who map it are in this process.
std::size_t resident_shared_bytes() {
  std::ifstream maps("/proc/self/smaps");
  std::size_t kibibytes = 0;
  bool ours = false;
  for (std::string line; std::getline(maps, line);) {
    ours = ours || line.find("/memfd:sennit ") != std::string::npos;
    if (line.starts_with("Pss:") && std::exchange(ours, false)) kibibytes += std::stoul(line.substr(4));
  }
  return kibibytes << 10;
}

TEST(Session, AnEndpointWithManyPeersKeepsAPageForEachOnceABurstIsOver) {
  constexpr std::size_t kPeers = 96, kPage = sizeof(SessionMemory::sides), kBurst = 200 << 10;
  if (getpagesize() != kPage) GTEST_SKIP() << "a ring fills no whole page";
  Station hub;
  std::list<Station> peers(kPeers);
  std::vector<Station*> all{&hub};
  for (Station& peer : peers) all.push_back(&peer);
  // A quarter of the hub's bounce pool, a page for each session, and two for each endpoint.
  constexpr std::size_t kAtRest = kBouncePoolBytes / 4 + (kPeers + 2 * (kPeers + 1)) * kPage;
  for (std::size_t round = 1; round <= 3; ++round) {
    for (Station& peer : peers) hub.send(peer.address(), kBurst);
    const auto has_it = [&](Station& peer) { return peer.log(hub.address()).received == round * kBurst; };
    ASSERT_TRUE(run_until(all, [&] { return std::ranges::all_of(peers, has_it); }));
    EXPECT_TRUE(run_until(all, [] { return resident_shared_bytes() <= kAtRest; })) << resident_shared_bytes();
    EXPECT_GE(resident_shared_bytes(), kPeers * kPage);
  }
  for (Station& peer : peers) EXPECT_EQ(peer.log(hub.address()).wrong, 0U);
}

TEST(Session, ANewIncarnationIsRecognised) {
  Station a;
  const Address address = fresh_address();
  for (int incarnation = 0; incarnation < 3; ++incarnation) {
    Station b({.address = address});
    ASSERT_TRUE(delivers(b, a, 100));
    EXPECT_EQ(a.log(address).new_incarnations, incarnation);
  }
}

TEST(Session, WhatWasSentBeforeClosingOutlivesTheSender) {
  Station b;
  const Address address = fresh_address();
  {
    Station a({.address = address});
    a.send(b.address(), 2 * kBouncePoolBytes);
    a.transport().begin_close();
    ASSERT_TRUE(run_until({&a, &b}, [&] { return a.transport().lingering_peers() == 0; }));
    EXPECT_THAT(a.log(b.address()).endings, ElementsAre(Errc::closed));
  }
  ASSERT_TRUE(ends(b, address));
  EXPECT_THAT(b.log(address).endings, ElementsAre(Errc::peer_closed));
  EXPECT_EQ(b.log(address).received, 2 * kBouncePoolBytes);
}

TEST(Session, AnAbortStopsDeliveryAtOnce) {
  Station a, b;
  ASSERT_TRUE(delivers(a, b, 1));
  b.before_copy = [&] { b.transport().abort(b.index_of(a.address()), Errc::protocol_error); };
  a.send(b.address(), 1, 100);
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !a.log(b.address()).endings.empty(); }));
  EXPECT_THAT(b.log(a.address()).endings, ElementsAre(Errc::protocol_error));
  EXPECT_EQ(b.log(a.address()).received, 2U);
}

TEST(DeferredAcks, LeaveAtTheirDeadlineOrBeforeASleepOrWhenClosing) {
  const std::array<std::function<void(LocalTransport&, Time)>, 3> occasions{
      [](LocalTransport& transport, Time) { transport.transmit(transport.next_deadline(), Moment::waiting); },
      [](LocalTransport& transport, Time time) {
        EXPECT_FALSE(transport.prepare_to_sleep());
        transport.transmit(time, Moment::waiting);
      },
      [](LocalTransport& transport, Time time) {
        transport.begin_close();
        transport.transmit(time, Moment::waiting);
      }};
  for (const auto& occasion : occasions) {
    Station a({.peer_timeout = 1h}), b;
    ASSERT_TRUE(delivers(a, b, 1));
    a.deferrable = true;
    a.send(b.address(), 1);
    const Time time = now();
    a.transport().transmit(time, Moment::waiting);
    EXPECT_EQ(a.log(b.address()).sent, 1U);
    EXPECT_LE(a.transport().next_deadline(), time + 1ms);
    occasion(a.transport(), time);
    b.step();
    EXPECT_EQ(b.log(a.address()).received, 2U);
  }
}

TEST(Sleep, ASleepingReaderIsWoken) {
  Station a, b;
  ASSERT_TRUE(delivers(a, b, 1));
  for (const int idle_polls : {0, 100000}) {
    for (int i = 0; i < idle_polls; ++i) b.step();
    fall_asleep(b);
    a.send(b.address(), 1);
    a.step();
    EXPECT_TRUE(woken(b));
    EXPECT_TRUE(b.transport().receive(now()));
  }
}

TEST(Sleep, AWriterThatWaitsForRoomIsWoken) {
  for (const std::size_t size : {std::size_t{100}, kBlockBytes}) {
    Station a, b;
    ASSERT_TRUE(delivers(a, b, 1));
    a.send(b.address(), size, 1000);
    fall_asleep(a);
    b.step();
    EXPECT_TRUE(woken(a));
  }
}

}  // namespace
}  // namespace sennit::shm
