// Peers that die, restart or exit without closing. Each is a real process.
#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <deque>
#include <thread>

#include "bindings/libfabric/api/client.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

SENNIT_OVER_EACH_ROUTE(Incarnations);

/// A client in a process of its own, which runs `body` and then `exit`s with its endpoint open. Start it before any
/// `Client`, since threads do not survive a fork.
class OtherProcess : public Process {
 public:
  explicit OtherProcess(const std::function<void(const Client&)>& body)
      : Process([&](const Channel& parent) {
          const Client client;
          parent.put(client.name());
          body(client);
          std::exit(0);
        }),
        name_(channel().get<sockaddr_in>()) {}

  const sockaddr_in& name() const { return name_; }

 private:
  sockaddr_in name_;
};

void take_one_message_and_idle(const Client& client) {
  must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  while (true) pause();
}

void send_and_wait(const Client& client, fi_addr_t peer) {
  must(fi_send(client.ep(), nullptr, 0, nullptr, peer, nullptr));
  client.next();
}

TEST_P(Incarnations, ADeadPeerFailsEverythingPendingWithinTenSeconds) {
  OtherProcess other(take_one_message_and_idle);
  const Client client;
  const fi_addr_t peer = client.insert(other.name());
  send_and_wait(client, peer);
  std::uint64_t received = 0, read = 0;
  must(fi_tsend(client.ep(), "x", 1, nullptr, peer, 1, &other));
  must(fi_trecv(client.ep(), &received, sizeof(received), nullptr, peer, 1, 0, &received));
  must(fi_tinject(client.ep(), "x", 1, peer, 2));

  other.kill();
  const auto died = std::chrono::steady_clock::now();
  must(fi_read(client.ep(), &read, sizeof(read), nullptr, peer, 0, 1, &read));
  std::vector<void*> contexts;
  for (int i = 0; i < 4; ++i) {
    const Failure failure = client.next_failure();
    contexts.push_back(failure.op_context);
    EXPECT_EQ(failure.err, FI_EHOSTUNREACH);
    EXPECT_THAT(failure.text, HasSubstr(own_loopback() + ":" + std::to_string(ntohs(other.name().sin_port))));
    EXPECT_THAT(failure.text, HasSubstr("happen"));
  }
  EXPECT_LT(std::chrono::steady_clock::now() - died, 10s);
  EXPECT_THAT(contexts, testing::UnorderedElementsAre(&other, &received, &read, nullptr));
}

/// One way for a client to learn that its receive has ended. It returns once the client has been told of an error.
using Wait = std::function<void(const Client&)>;

void sleep_on(const Client& client, fid* object, const std::function<bool()>& has_failed) {
  pollfd readable{.events = POLLIN};
  must(fi_control(object, FI_GETWAIT, &readable.fd));
  while (!has_failed()) {
    if (fi_trywait(client.fabric.get(), &object, 1) == 0) {
      ASSERT_EQ(poll(&readable, 1, kPatienceMs), 1);
    }
  }
}

void poll_a_set_with(const Client& client, fid* object) {
  fi_poll_attr attributes{};
  const auto set = opened<fid_poll>([&](auto out) { return fi_poll_open(client.domain.get(), &attributes, out); });
  must(fi_poll_add(set.get(), object, 0));
  for (void* context = nullptr; fi_poll(set.get(), &context, 1) == 0;) std::this_thread::sleep_for(1ms);
  must(fi_poll_del(set.get(), object, 0));
}

TEST_P(Incarnations, EveryWayToWaitOrPollEndsWithTheTrueReasonWhenThePeerDies) {
  const auto reads_error = [](const Client& client) {
    fi_cq_tagged_entry entry{};
    return fi_cq_read(client.queue.get(), &entry, 1) == -FI_EAVAIL;
  };
  const auto counts_error = [](const Client& client) { return fi_cntr_readerr(client.counter.get()) != 0; };
  const auto polling = [](auto has_failed) {
    return [has_failed](const Client& client) {
      while (!has_failed(client)) std::this_thread::sleep_for(1ms);
    };
  };
  const std::vector<Wait> ways{
      polling(reads_error),
      polling(counts_error),
      polling([](const Client& client) { return fi_cq_read(client.queue.get(), nullptr, 0) == -FI_EAVAIL; }),
      [](const Client& client) {
        fi_cq_tagged_entry entry{};
        EXPECT_EQ(fi_cq_sread(client.queue.get(), &entry, 1, nullptr, -1), -FI_EAVAIL);
      },
      [](const Client& client) { EXPECT_EQ(fi_cntr_wait(client.counter.get(), 1, -1), -FI_EAVAIL); },
      [&](const Client& client) { sleep_on(client, &client.queue->fid, [&] { return reads_error(client); }); },
      [&](const Client& client) {
        sleep_on(client, &client.counter->fid,
                 [&] { return counts_error(client) || fi_cntr_read(client.counter.get()); });
      },
      [](const Client& client) { poll_a_set_with(client, &client.queue->fid); },
      [](const Client& client) { poll_a_set_with(client, &client.counter->fid); },
  };
  OtherProcess other([&](const Client& client) {
    for (std::size_t i = 1; i < ways.size(); ++i)
      must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    take_one_message_and_idle(client);
  });
  std::deque<Client> clients;
  std::vector<std::jthread> threads;
  for (const Wait& wait : ways) {
    const Client& client = clients.emplace_back(ClientOptions{.counter_flags = FI_RECV});
    const fi_addr_t peer = client.insert(other.name());
    send_and_wait(client, peer);
    must(fi_trecv(client.ep(), nullptr, 0, nullptr, peer, 1, 0, nullptr));
    threads.emplace_back(wait, std::cref(client));
  }
  other.kill();
  const auto died = std::chrono::steady_clock::now();
  threads.clear();
  EXPECT_LT(std::chrono::steady_clock::now() - died, 10s);
  for (const Client& client : clients) EXPECT_EQ(client.next_failure().err, FI_EHOSTUNREACH);
}

TEST_P(Incarnations, ABufferedSendThatFailsLaterIsCountedAsAnError) {
  OtherProcess other(take_one_message_and_idle);
  setenv("FI_SENNIT_COMPLETION", "inject", 1);
  const Client client({.counter_flags = FI_SEND});
  unsetenv("FI_SENNIT_COMPLETION");
  must(fi_tsend(client.ep(), "x", 1, nullptr, client.insert(other.name()), 1, nullptr));
  client.next();
  other.kill();
  client.next_failure();
  EXPECT_EQ(fi_cntr_read(client.counter.get()), 1U);
  EXPECT_EQ(fi_cntr_readerr(client.counter.get()), 1U);
}

TEST_P(Incarnations, InjectsWaitForTheirReceivesAfterTheirSenderHasClosed) {
  Pair pair;
  const std::string sent(16 << 10, 'x');
  for (const std::size_t size : {std::size_t{0}, sent.size()}) must(fi_tinject(pair.a.ep(), sent.data(), size, 0, 1));
  pair.a.endpoint.reset();
  std::string got(sent.size(), '.');
  for (const std::size_t size : {std::size_t{0}, sent.size()}) {
    must(fi_trecv(pair.b.ep(), got.data(), got.size(), nullptr, 0, 1, 0, nullptr));
    EXPECT_EQ(pair.b.next().len, size);
  }
  EXPECT_EQ(got, sent);
  EXPECT_TRUE(pair.a.stays_quiet());
}

TEST_P(Incarnations, InsertingTheNameOfAClosedSenderAgainKeepsItsInjects) {
  for (const bool removed_first : {false, true}) {
    Pair pair;
    const sockaddr_in name = pair.a.name();
    must(fi_tinject(pair.a.ep(), "kept", 5, 0, 1));
    pair.a.endpoint.reset();
    fi_addr_t peer = 0;
    if (removed_first) must(fi_av_remove(pair.b.peers.get(), &peer, 1, 0));
    std::array<char, 5> got{};
    must(fi_trecv(pair.b.ep(), got.data(), got.size(), nullptr, pair.b.insert(name), 1, 0, nullptr));
    pair.b.next();
    EXPECT_STREQ(got.data(), "kept");
  }
}

TEST_P(Incarnations, InsertingTheNameOfAClosedSenderAgainKeepsItsInjectsOverIpv6) {
  const ClientOptions options{.caps = FI_TAGGED, .host = "::1"};
  Client sender(options), receiver(options);
  const auto name_of = [](const Client& client) {
    sockaddr_in6 name{};
    std::size_t size = sizeof name;
    must(fi_getname(&client.ep()->fid, &name, &size));
    return name;
  };
  const auto insert = [](const Client& client, const sockaddr_in6& name) {
    return fi_av_insert(client.peers.get(), &name, 1, nullptr, 0, nullptr);
  };
  const sockaddr_in6 name = name_of(sender);
  ASSERT_EQ(insert(sender, name_of(receiver)) + insert(receiver, name), 2);
  must(fi_tinject(sender.ep(), "kept", 5, 0, 1));
  sender.endpoint.reset();
  EXPECT_EQ(insert(receiver, name), 1);
  std::array<char, 5> got{};
  must(fi_trecv(receiver.ep(), got.data(), got.size(), nullptr, 0, 1, 0, nullptr));
  receiver.next();
  EXPECT_STREQ(got.data(), "kept");
}

TEST_P(Incarnations, AnUnreadEntryDoesNotNameTheNextOwnerOfItsSourcesNumber) {
  for (const bool is_held : {false, true}) {
    const Pair pair;
    const Client next_owner;
    must(fi_recv(pair.b.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    send_and_wait(pair.a, 0);
    if (is_held) fi_cq_read(pair.b.queue.get(), nullptr, 0);
    fi_addr_t source = 0;
    must(fi_av_remove(pair.b.peers.get(), &source, 1, 0));
    ASSERT_EQ(pair.b.insert(next_owner.name()), source);
    pair.b.next(&source);
    EXPECT_EQ(source, FI_ADDR_NOTAVAIL);
  }
}

TEST_P(Incarnations, InsertingTheNameOfAClosedSuccessorKeepsItsInjects) {
  const Client client;
  sockaddr_in name = Client().name();
  const fi_addr_t peer = client.insert(name);
  {
    const Client successor({.port = ntohs(name.sin_port)});
    name = successor.name();
    must(fi_tinject(successor.ep(), "x", 1, successor.insert(client.name()), 1));
  }
  client.insert(name);
  char received = 0;
  must(fi_trecv(client.ep(), &received, 1, nullptr, peer, 1, 0, nullptr));
  client.next();
  EXPECT_EQ(received, 'x');
}

TEST_P(Incarnations, AStaticallyLinkedMpiDoesNotSucceedAfterALostMessage) {
  OtherProcess other(take_one_message_and_idle);
  other.pause();
  const auto lose_a_message = [&] {
    setenv("FI_SENNIT_MPI", "1", 1);
    {
      const Client client;
      must(fi_tinject(client.ep(), "x", 1, client.insert(other.name()), 1));
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(lose_a_message(), testing::ExitedWithCode(1), "past a lost message");
}

// What a program that is linked with Open MPI has among its data, but for the project's name.
struct alignas(void*) {
  int interface_version[3]{2, 1, 0};
  char project[16] = "none";
  int project_version[3]{4, 1, 4};
  char framework[32] = "mtl";
  int framework_version[3]{2, 0, 0};
  char name[64] = "ofi";
} volatile component;

void link_open_mpi_statically(int version) {
  std::ranges::copy(std::string_view("ompi"), component.project);
  component.project_version[0] = version;
}

TEST_P(Incarnations, AnOpenMpiThatCannotBeRepairedGetsNoDomain) {
  const auto open_a_domain = [](int version) {
    link_open_mpi_statically(version);
    try {
      const Client client;
    } catch (const std::exception&) {
      std::_Exit(3);
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(open_a_domain(4), testing::ExitedWithCode(3), "Link it with the shared libmpi");
  EXPECT_EXIT(open_a_domain(6), testing::ExitedWithCode(3), "only in versions 4 and 5.0");
}

TEST_P(Incarnations, ClosingWaitsForAsLongAsALiveReceiverHasNoRoom) {
  setenv("SENNIT_UNEXPECTED_BYTES", "65536", 1);
  Pair pair;
  unsetenv("SENNIT_UNEXPECTED_BYTES");
  constexpr int kCount = 100;
  std::array<int, 1000> message{};
  for (; message[0] < kCount; ++message[0]) must(fi_tinject(pair.a.ep(), message.data(), sizeof(message), 0, 1));
  const std::jthread closer([&] { pair.a.endpoint.reset(); });
  std::this_thread::sleep_for(11s);
  for (int i = 0; i < kCount; ++i) {
    must(fi_trecv(pair.b.ep(), message.data(), sizeof(message), nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr));
    pair.b.next();
    EXPECT_EQ(message[0], i);
  }
}

TEST_P(Incarnations, ASuccessfulExitWaitsForAsLongAsALiveReceiverHasNoRoom) {
  static constexpr int kCount = 500;
  using Message = std::array<int, 4000>;
  OtherProcess other([](const Client& client) {
    sockaddr_in asker{};
    must(fi_recv(client.ep(), &asker, sizeof(asker), nullptr, FI_ADDR_UNSPEC, nullptr));
    client.next();
    const fi_addr_t peer = client.insert(asker);
    for (Message message{}; message[0] < kCount; ++message[0])
      must(fi_tinject(client.ep(), message.data(), sizeof(message), peer, 1));
  });
  const Client client;
  const sockaddr_in name = client.name();
  must(fi_inject(client.ep(), &name, sizeof(name), client.insert(other.name())));
  std::this_thread::sleep_for(12s);
  for (int i = 0; i < kCount; ++i) {
    Message message{};
    must(fi_trecv(client.ep(), message.data(), sizeof(message), nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr));
    client.next();
    EXPECT_EQ(message[0], i);
  }
  other.join();
}

TEST_P(Incarnations, AWriteForAnOldIncarnationDoesNotLandInANewOneThatChoseTheSameKey) {
  for (const bool closes : {false, true}) {
    constexpr std::uint64_t kKey = 7;
    OtherProcess other([&](const Client& client) {
      must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
      client.next();
      while (!closes) pause();
    });
    const Client client;
    sockaddr_in name = other.name();
    std::memset(name.sin_zero, 0, sizeof(name.sin_zero));  // As at a fixed port, it tells of no incarnation.
    const fi_addr_t peer = client.insert(name);
    const std::uint64_t one = 1;
    send_and_wait(client, peer);
    closes ? void(other.join()) : other.kill();
    EXPECT_TRUE(client.stays_quiet(500));

    const Client successor({.port = ntohs(name.sin_port)});
    successor.insert(client.name());
    std::uint64_t memory = 0;
    const auto region = successor.expose(&memory, sizeof(memory), kKey);
    must(fi_write(client.ep(), &one, sizeof(one), nullptr, peer, 0, kKey, nullptr));
    EXPECT_NO_THROW(client.next_failure()) << "closes: " << closes;
    EXPECT_EQ(successor.settled(memory), 0U);
    must(fi_write(client.ep(), &one, sizeof(one), nullptr, peer, 0, kKey, nullptr));
    client.next();
    EXPECT_EQ(successor.settled(memory), 1U);
  }
}

TEST_P(Incarnations, AFailureThatIsStillHeldForTheClientLetsNoWriteLandInASuccessor) {
  constexpr std::uint64_t kKey = 7;
  OtherProcess other(take_one_message_and_idle);
  const Client client;
  const fi_addr_t peer = client.insert(other.name());
  other.kill();
  const Client successor({.port = ntohs(other.name().sin_port)});
  successor.insert(client.name());  // For `settled`.
  std::uint64_t memory = 0;
  const auto region = successor.expose(&memory, sizeof(memory), kKey);
  const std::uint64_t one = 1;
  const auto write = [&] { return fi_write(client.ep(), &one, sizeof(one), nullptr, peer, 0, kKey, nullptr); };
  must(write());
  while (fi_cq_read(client.queue.get(), nullptr, 0) == -FI_EAGAIN) std::this_thread::sleep_for(1ms);
  must(write());
  for (int i = 0; i < 2; ++i) EXPECT_EQ(client.next_failure().err, FI_ECONNRESET);
  EXPECT_EQ(successor.settled(memory), 0U);
  must(write());
  client.next();
}

/// A successor at the old one's port, with a region under the key that every incarnation chooses.
struct Successor {
  explicit Successor(const sockaddr_in& old_name) : client({.port = ntohs(old_name.sin_port)}) {}

  void greet(const Client& other) const {
    must(fi_recv(other.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    send_and_wait(client, client.insert(other.name()));
    other.next();
  }

  void expect_only_second_write_to_land(const Client& writer, fi_addr_t peer) const {
    client.insert(writer.name());  // For `settled`.
    const std::uint64_t one = 1;
    const auto write = [&] { return fi_write(writer.ep(), &one, sizeof(one), nullptr, peer, 0, kKey, nullptr); };
    const ssize_t posted = write();
    EXPECT_EQ(posted != 0 ? -posted : writer.next_failure().err, FI_ECONNRESET);
    EXPECT_EQ(client.settled(memory), 0U);
    must(write());
    writer.next();
    EXPECT_EQ(client.settled(memory), 1U);
  }

  static constexpr std::uint64_t kKey = 7;
  std::uint64_t memory = 0;
  Client client;
  Owned<fid_mr> region = client.expose(&memory, sizeof(memory), kKey);
};

TEST_P(Incarnations, AWriteForAnIncarnationThatWasNeverMetDoesNotLandInItsSuccessor) {
  enum Order { write_first, greeting_before_write, greeting_before_insert };
  for (const bool fixed_port : {false, true}) {
    for (const Order order : {write_first, greeting_before_write, greeting_before_insert}) {
      SCOPED_TRACE(testing::Message() << "fixed port " << fixed_port << ", order " << order);
      const Client client;
      sockaddr_in name = Client().name();
      if (fixed_port) name = Client({.port = ntohs(name.sin_port)}).name();
      const Successor successor(name);
      if (order == greeting_before_insert) successor.greet(client);
      const fi_addr_t peer = client.insert(name);
      if (order == greeting_before_write) successor.greet(client);
      successor.expect_only_second_write_to_land(client, peer);
    }
  }
}

TEST_P(Incarnations, AWriteForAnOldIncarnationDoesNotLandInASuccessorThatHasSpokenFirst) {
  const Client client;
  sockaddr_in name = Client().name();
  std::ranges::fill(name.sin_zero, 0);
  const fi_addr_t peer = client.insert(name);
  Successor(name).greet(client);
  const Successor successor(name);
  successor.greet(client);
  successor.expect_only_second_write_to_land(client, peer);
}

TEST_P(Incarnations, AnInjectThatFailsWithoutAnEntryLetsNoWriteLandInASuccessor) {
  OtherProcess other([](const Client& client) {
    must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    client.next();
  });
  const Client client;
  const fi_addr_t peer = client.insert(other.name());
  send_and_wait(client, peer);
  other.join();
  EXPECT_TRUE(client.stays_quiet(500));
  must(fi_inject(client.ep(), nullptr, 0, peer));
  EXPECT_TRUE(client.stays_quiet(1000));
  Successor(other.name()).expect_only_second_write_to_land(client, peer);
}

TEST_P(Incarnations, ANameThatWasTakenBeforeEnablingTellsAnIncarnationFromItsSuccessor) {
  const Client client;
  const sockaddr_in name = Client::name_of(opened<fid_ep>([&](auto out) {
                                             return fi_endpoint(client.domain.get(), client.info.get(), out, nullptr);
                                           }).get());
  const fi_addr_t peer = client.insert(name);
  Successor(name).expect_only_second_write_to_land(client, peer);
}

TEST_P(Incarnations, ASendToANameThatWasTakenBeforeEnablingWaitsForThat) {
  if (GetParam() == std::string_view("shm")) GTEST_SKIP() << "shared memory alone reaches only enabled endpoints";
  const Client sender, late;
  const auto ep =
      opened<fid_ep>([&](auto out) { return fi_endpoint(late.domain.get(), late.info.get(), out, nullptr); });
  must(fi_send(sender.ep(), "x", 1, nullptr, sender.insert(Client::name_of(ep.get())), nullptr));
  EXPECT_TRUE(sender.stays_quiet(300));
  must(fi_ep_bind(ep.get(), &late.peers->fid, 0));
  must(fi_ep_bind(ep.get(), &late.queue->fid, FI_TRANSMIT | FI_RECV));
  must(fi_enable(ep.get()));
  char got = 0;
  must(fi_recv(ep.get(), &got, 1, nullptr, FI_ADDR_UNSPEC, nullptr));
  EXPECT_EQ(late.next().len, 1U);
  sender.next();
}

TEST_P(Incarnations, AKeyThatTheSuccessorHasDrawnWorksAtOnce) {
  const Client server({.mr_mode = FI_MR_PROV_KEY});
  const sockaddr_in name = Client().name();
  const fi_addr_t peer = server.insert(name);
  const Client successor({.mr_mode = FI_MR_PROV_KEY, .port = ntohs(name.sin_port)});
  must(fi_recv(server.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  send_and_wait(successor, successor.insert(server.name()));
  server.next();
  char memory = 0;
  const auto region = successor.expose(&memory, 1, 0);
  must(fi_write(server.ep(), "x", 1, nullptr, peer, 0, fi_mr_key(region.get()), nullptr));
  server.next();
}

TEST_P(Incarnations, AWriterThatDrawsItsOwnKeysIsStillKeptFromAChosenOne) {
  const Client client({.mr_mode = FI_MR_PROV_KEY});
  const sockaddr_in name = Client().name();
  const fi_addr_t peer = client.insert(name);
  const Successor successor(name);
  successor.greet(client);
  successor.expect_only_second_write_to_land(client, peer);
}

TEST_P(Incarnations, AWriterThatChoosesItsOwnKeysMayUseADrawnOneAtOnce) {
  const Client server;
  const sockaddr_in name = Client().name();
  const fi_addr_t peer = server.insert(name);
  const Client successor({.mr_mode = FI_MR_PROV_KEY, .port = ntohs(name.sin_port)});
  must(fi_recv(server.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  send_and_wait(successor, successor.insert(server.name()));
  server.next();
  char memory = 0;
  const auto region = successor.expose(&memory, 1, 0);
  must(fi_write(server.ep(), "x", 1, nullptr, peer, 0, fi_mr_key(region.get()), nullptr));
  server.next();
}

TEST_P(Incarnations, EveryBitOfADrawnKeyIsRandom) {
  const Client client({.mr_mode = FI_MR_PROV_KEY});
  std::uint64_t ones = 0, zeros = 0;
  for (int i = 0; i < 64; ++i) {
    const std::uint64_t key = fi_mr_key(client.expose(&i, sizeof(i), 0).get());
    ones |= key;
    zeros |= ~key;
  }
  EXPECT_EQ(ones & zeros, UINT64_MAX);
}

TEST_P(Incarnations, LookingAnOldNameUpAgainLetsNoWriteLandInTheSuccessor) {
  for (const bool writes_first : {false, true}) {
    const Client client;
    const sockaddr_in name = Client().name();
    const fi_addr_t peer = client.insert(name);
    const Successor successor(name);
    if (writes_first) {
      must(fi_write(client.ep(), "x", 1, nullptr, peer, 0, Successor::kKey, nullptr));
      client.insert(name);
      EXPECT_NO_THROW(client.next_failure());
    } else {
      successor.greet(client);
      client.insert(name);
      successor.expect_only_second_write_to_land(client, peer);
    }
  }
}

TEST_P(Incarnations, AnIpv6NameTellsAnIncarnationFromItsSuccessor) {
  const auto name_of = [](const Client& client) {
    sockaddr_in6 name{};
    std::size_t size = sizeof(name);
    must(fi_getname(&client.ep()->fid, &name, &size));
    return name;
  };
  std::optional<Client> owner;
  try {
    owner.emplace(ClientOptions{.host = "::1"});
  } catch (const std::runtime_error&) {
    GTEST_SKIP() << "needs IPv6";
  }
  const Client client({.host = "::1"});
  const sockaddr_in6 name = name_of(*owner);
  owner.emplace(ClientOptions{.port = ntohs(name.sin6_port), .host = "::1"});
  std::uint64_t memory = 0;
  const auto region = owner->expose(&memory, sizeof(memory), Successor::kKey);
  fi_addr_t peer = FI_ADDR_NOTAVAIL;
  must(fi_av_insert(client.peers.get(), &name, 1, &peer, 0, nullptr) - 1);
  must(fi_write(client.ep(), "x", 1, nullptr, peer, 0, Successor::kKey, nullptr));
  EXPECT_EQ(client.next_failure().err, FI_ECONNRESET);
  must(fi_write(client.ep(), "x", 1, nullptr, peer, 0, Successor::kKey, nullptr));
  client.next();
}

TEST_P(Incarnations, InsertingTheSuccessorsNameSparesTheFirstWrite) {
  const Client client;
  const sockaddr_in name = Client().name();
  const fi_addr_t peer = client.insert(name);
  const Successor successor(name);
  successor.greet(client);
  client.insert(successor.client.name());
  must(fi_write(client.ep(), "x", 1, nullptr, peer, 0, Successor::kKey, nullptr));
  client.next();
}

TEST_P(Incarnations, TryingAgainForADeadPeerEndsInAnError) {
  OtherProcess other(take_one_message_and_idle);
  const Client client;
  const fi_addr_t peer = client.insert(other.name());
  send_and_wait(client, peer);
  other.kill();
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  fi_cq_tagged_entry entry{};
  ssize_t result = -FI_EAGAIN;
  while (result == -FI_EAGAIN && std::chrono::steady_clock::now() < deadline) {
    const bool full = fi_tinject(client.ep(), "x", 1, peer, 1) == -FI_EAGAIN;
    result = fi_cq_sread(client.queue.get(), &entry, 1, nullptr, full ? 10 : 0);
  }
  EXPECT_EQ(result, -FI_EAVAIL);
}

TEST_P(Incarnations, ARestartedPeerGetsNothingMeantForItsOldIncarnation) {
  OtherProcess other(take_one_message_and_idle);
  const Client client;
  const fi_addr_t peer = client.insert(other.name());
  send_and_wait(client, peer);
  must(fi_tsend(client.ep(), "old", 4, nullptr, peer, 1, nullptr));
  other.kill();

  const Client successor({.port = ntohs(other.name().sin_port)});
  std::array<char, 4> got{};
  must(fi_trecv(successor.ep(), got.data(), got.size(), nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr));
  client.next_failure();
  must(fi_tsend(client.ep(), "new", 4, nullptr, peer, 1, nullptr));
  successor.next();
  EXPECT_STREQ(got.data(), "new");
  client.next();
}

TEST_P(Incarnations, AfterARestartedPeerIsInsertedAgainTheFirstSendReachesIt) {
  for (const bool removed_first : {false, true}) {
    OtherProcess other(take_one_message_and_idle);
    const Client client;
    fi_addr_t peer = client.insert(other.name());
    send_and_wait(client, peer);
    other.kill();

    const Client successor({.port = ntohs(other.name().sin_port)});
    must(fi_recv(successor.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    if (removed_first) must(fi_av_remove(client.peers.get(), &peer, 1, 0));
    send_and_wait(client, client.insert(other.name()));
  }
}

TEST_P(Incarnations, APeerThatExitsWithoutClosingStillDeliversAndAcknowledges) {
  constexpr int kReplies = 100;
  setenv("SENNIT_INJECT_LOSS", "10", 1);
  const OtherProcess other([](const Client& client) {
    sockaddr_in asker{};
    must(fi_recv(client.ep(), &asker, sizeof(asker), nullptr, FI_ADDR_UNSPEC, nullptr));
    client.next();
    const fi_addr_t peer = client.insert(asker);
    const std::vector<char> reply(4000, 'x');
    for (int i = 0; i < kReplies; ++i) must(fi_inject(client.ep(), reply.data(), reply.size(), peer));
  });
  unsetenv("SENNIT_INJECT_LOSS");

  const Client client;
  std::vector<char> got(kReplies * 4000);
  for (int i = 0; i < kReplies; ++i) must(fi_recv(client.ep(), &got[i * 4000], 4000, nullptr, FI_ADDR_UNSPEC, nullptr));
  const sockaddr_in name = client.name();
  must(fi_send(client.ep(), &name, sizeof(name), nullptr, client.insert(other.name()), nullptr));
  for (int i = 0; i < kReplies + 1; ++i) client.next();
  EXPECT_THAT(got, testing::Each('x'));
}

TEST_P(Incarnations, AForkedChildIsRefusedAndMayCloseWhatItInherited) {
  std::optional<Client> client(std::in_place);
  const Client other;
  const fi_addr_t peer = client->insert(other.name());
  for (int i = 0; i < 2; ++i) must(fi_recv(other.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  send_and_wait(*client, peer);
  Process([&](const Channel&) {
    alarm(10);
    EXPECT_EQ(fi_send(client->ep(), nullptr, 0, nullptr, peer, nullptr), -FI_EOPBADSTATE);
    client.reset();
  }).join();
  send_and_wait(*client, peer);
}

TEST_P(Incarnations, APeerThatExitsWithoutClosingOutlastsAShortPauseOfItsReceiver) {
  OtherProcess receiver([](const Client& client) {
    must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    client.next();
  });
  receiver.pause();
  OtherProcess sender(
      [&](const Client& client) { must(fi_inject(client.ep(), nullptr, 0, client.insert(receiver.name()))); });
  std::this_thread::sleep_for(4s);
  receiver.resume();
  sender.join();
  receiver.join();
}

TEST_P(Incarnations, AnExitHandlerCanStillCommunicate) {
  Process other([](const Channel& parent) {
    static const Client* leaving = nullptr;
    std::atexit([] { send_and_wait(*leaving, 0); });
    leaving = new Client;
    leaving->insert(parent.get<sockaddr_in>());
    std::exit(0);
  });
  const Client client;
  must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  other.channel().put(client.name());
  client.next();
  other.join();
}

}  // namespace
}  // namespace sennit::test
