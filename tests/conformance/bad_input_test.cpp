// Every mistake gets a clear error, changes nothing, and leaves the endpoint working.
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

void exchange_a_message(Rank& rank) {
  rank.finish(rank.id == 0 ? rank.endpoint.send(rank.other(), 99, {}) : rank.endpoint.receive(rank.other(), 99, {}));
}

TEST_P(Conformance, ACallThatMakesNoSenseIsRefusedOnTheSpot) {
  run(1, [](Rank& rank) {
    Endpoint& endpoint = rank.endpoint;
    const Peer self{0};
    Buffer large(Limits::inject_bytes + 1);
    const std::vector<ConstBytes> many(Limits::pieces + 1, ConstBytes(large).first(1));
    for (const Peer unknown : {Peer{5}, kAnyPeer, kUnlistedPeer}) {
      EXPECT_EQ(endpoint.send(unknown, 1, {}), Errc::unknown_peer);
      EXPECT_EQ(endpoint.read(unknown, {}, large), Errc::unknown_peer);
      EXPECT_EQ(endpoint.route(unknown), std::nullopt);
    }
    EXPECT_EQ(endpoint.receive(Peer{5}, 1, {}), Errc::unknown_peer);
    EXPECT_EQ(endpoint.inject(self, 1, large), Errc::too_large);
    EXPECT_EQ(endpoint.send(self, 1, large, {.copy = true}), Errc::too_large);
    EXPECT_EQ(endpoint.send(self, 1, many), Errc::too_large);
    EXPECT_EQ(endpoint.send(self, 1, {nullptr, 8}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.receive(self, 1, {nullptr, 8}), Errc::invalid_argument);
    const Bytes absurd[] = {Bytes(large.data(), SIZE_MAX / 2), Bytes(large.data(), SIZE_MAX / 2),
                            Bytes(large).first(3)};
    for (const IoVec& buffer : {IoVec(large.data(), SIZE_MAX / 2), IoVec(absurd)}) {
      EXPECT_EQ(endpoint.receive(self, 1, buffer), Errc::invalid_argument);
      EXPECT_EQ(endpoint.read(self, {}, buffer), Errc::invalid_argument);
    }
    EXPECT_EQ(endpoint.send(self, 1, {large.data(), SIZE_MAX / 2}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.write(self, {}, {large.data(), SIZE_MAX / 2}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.peek(self, 1, PeekAction{3}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.receive(self, 1, large, {.multi_min_free = 8}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.receive_claimed(Claim{12345}, large), Errc::invalid_argument);
    EXPECT_EQ(endpoint.discard(Claim{}), Errc::invalid_argument);
    const void* operand = large.data();
    EXPECT_EQ(endpoint.atomic(self, {}, {.count = Limits::atomic_bytes / 8 + 1, .operand = operand}), Errc::too_large);
    EXPECT_EQ(endpoint.atomic(self, {}, {AtomicOp::bit_or, AtomicType::f64, 1, operand}), Errc::unsupported);
    EXPECT_EQ(endpoint.atomic(self, {}, {.op = AtomicOp::sum}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.atomic(self, {}, {.op = AtomicOp::read}), Errc::invalid_argument);
    EXPECT_EQ(endpoint.atomic(self, {}, {.op = AtomicOp::compare_swap, .operand = operand}), Errc::invalid_argument);
    EXPECT_TRUE(rank.stays_quiet());
  });
}

TEST_P(Conformance, AShortReceiveFailsOnBothSidesAndStaysWithinItsBuffer) {
  run(2, [](Rank& rank) {
    for (const std::size_t size : {9, 20'000, 600'000}) {
      Buffer buffer = rank.id == 0 ? pattern(size, 1) : Buffer(size);
      const Bytes half = Bytes(buffer).first(size / 2);
      (rank.id == 0 ? rank.endpoint.send(rank.other(), 1, buffer) : rank.endpoint.receive(rank.other(), 1, half))
          .check();
      const Completion failed = rank.next();
      EXPECT_EQ(failed.status, Errc::truncated);
      EXPECT_EQ(failed.address, rank.peers.address_of(rank.other()));
      if (rank.id == 0) continue;
      EXPECT_EQ(failed.message_size, size);
      EXPECT_TRUE(std::ranges::equal(Bytes(buffer).subspan(half.size()), Buffer(size - half.size())));
    }
    exchange_a_message(rank);
  });
}

void expect_refusal(Rank& rank, Status posted, Errc expected, int line = __builtin_LINE()) {
  const Status status = rank.outcome(posted);
  EXPECT_EQ(status, expected) << "at line " << line;
  EXPECT_EQ(status.outcome(), Outcome::did_not_happen) << "at line " << line;
}

void try_forbidden_accesses(Rank& rank, RemoteAddress open, RemoteAddress read_only, RemoteAddress write_only,
                            std::size_t size) {
  Endpoint& endpoint = rank.endpoint;
  const Peer peer = rank.other();
  Buffer all = pattern(size, 2);
  std::uint64_t word = 1;
  const RemoteAddress wrong{RegionKey{static_cast<std::uint64_t>(open.key) + 1}, 0};
  for (const auto& [place, error] : {std::pair{wrong, Errc::bad_key},
                                     {open + size, Errc::out_of_bounds},
                                     {open + (~0ULL - 7), Errc::out_of_bounds}}) {
    expect_refusal(rank, endpoint.write(peer, place, all), error);
    expect_refusal(rank, endpoint.read(peer, place, all), error);
    expect_refusal(rank, endpoint.fetch_add(peer, place, 1, word), error);
  }
  expect_refusal(rank, endpoint.write(peer, open + 1, all), Errc::out_of_bounds);
  expect_refusal(rank, endpoint.write(peer, read_only, all), Errc::access_denied);
  expect_refusal(rank, endpoint.atomic(peer, read_only, {.operand = &word}), Errc::access_denied);
  expect_refusal(rank, endpoint.read(peer, write_only, all), Errc::access_denied);
  expect_refusal(rank, endpoint.fetch_add(peer, write_only, 1, word), Errc::access_denied);
  expect_refusal(rank, endpoint.fetch_add(peer, open + 4, 1, word), Errc::misaligned);
  EXPECT_TRUE(all == pattern(size, 2));
  rank.finish(endpoint.atomic(peer, read_only, {.op = AtomicOp::read, .result = &word}));
  EXPECT_EQ(word, 0U);
}

TEST_P(Conformance, AForbiddenAccessFailsAndTouchesNothing) {
  run(2, [](Rank& rank) {
    Buffer memory(100'000);
    const MemoryRegion open(rank.domain, memory), read_only(rank.domain, memory, {.rights = Rights::read}),
        write_only(rank.domain, memory, {.rights = Rights::write});
    const auto remotes = rank.from(1, std::array{open.remote(), read_only.remote(), write_only.remote()});
    if (rank.id == 0) try_forbidden_accesses(rank, remotes[0], remotes[1], remotes[2], memory.size());
    exchange_a_message(rank);
    EXPECT_TRUE(memory == Buffer(memory.size()));
  });
}

TEST_P(Conformance, AnOperationToAnAddressWithNoEndpointFails) {
  settings.peer_timeout = 300ms;
  run(1, [](Rank& rank) {
    const Address vacated = Endpoint(rank.domain).address();
    const Status status = rank.outcome(rank.endpoint.send(rank.peers.insert(vacated), 1, {}));
    EXPECT_EQ(status, rank.fabric.settings().providers == "shm" ? Errc::no_route : Errc::peer_unreachable);
    EXPECT_EQ(status.outcome(), Outcome::did_not_happen);
  });
}

TEST_P(Conformance, AnEndpointWithAnotherJobKeyIsRefusedAndReceivesNothing) {
  run(1, [](Rank& rank) {
    Settings other_job = rank.fabric.settings();
    other_job.key += " and more";
    Node attacker(other_job, {}, add_outside_provider);
    rank.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag}).check();
    const Peer target = attacker.peers.insert(rank.endpoint.address());
    EXPECT_EQ(attacker.outcome(attacker.endpoint.send(target, 1, {})), Errc::peer_refused);
    EXPECT_TRUE(rank.stays_quiet());
    EXPECT_EQ(rank.endpoint.next_event(), std::nullopt);
  });
}

void throw_garbage_at(const Address& address) {
  const std::string text = address.to_string();
  const std::string host = address.is_ipv4() ? text.substr(0, text.rfind(':')) : text.substr(1, text.rfind(']') - 1);
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
  addrinfo* target = nullptr;
  ASSERT_EQ(getaddrinfo(host.c_str(), std::to_string(address.port).c_str(), &hints, &target), 0);
  const int attacker = socket(target->ai_family, SOCK_DGRAM, 0);
  for (std::size_t i = 0; i < 1024; ++i) {
    Buffer garbage = pattern(i * i % 1400, i);
    if (!garbage.empty()) garbage[0] = static_cast<std::byte>(i);
    sendto(attacker, garbage.data(), garbage.size(), 0, target->ai_addr, target->ai_addrlen);
  }
  close(attacker);
  freeaddrinfo(target);
}

TEST_P(Conformance, MalformedPacketsDisturbNothing) {
  sends_garbage = true;
  run(2, [](Rank& rank) {
    exchange_a_message(rank);
    throw_garbage_at(rank.peers.address_of(rank.other()).value());
    exchange_a_message(rank);
    EXPECT_TRUE(rank.stays_quiet());
    EXPECT_EQ(rank.endpoint.statistics().sessions_failed, 0U);
  });
}

}  // namespace
}  // namespace sennit::test
