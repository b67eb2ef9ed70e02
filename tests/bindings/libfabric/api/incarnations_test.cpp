// Peers that die, restart or exit without closing. Each is a real process.
#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <chrono>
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
