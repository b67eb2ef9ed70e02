// A process forks while its endpoints are in use, as data loaders and Python's multiprocessing do. See docs/api.md.
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "faults/scene.hpp"
#include "sennit/sennit.h"

namespace sennit::test {
namespace {

class Fork : public testing::TestWithParam<const char*> {
 protected:
  const Settings settings_ = private_settings(GetParam());
};
INSTANTIATE_TEST_SUITE_P(Over, Fork, testing::Values("udp", "direct", "shm", "shm,udp"), [](const auto& info) {
  return std::string(info.param) == "shm,udp" ? "both" : std::string(info.param);
});

/// A hang becomes a failure.
Process child(const std::function<void()>& body) {
  return Process([&](const Channel&) {
    alarm(static_cast<unsigned>(to_seconds(kPromisedBound)));
    body();
  });
}

template <class Call>
void expect_refused(Call call) {
  try {
    call();
    ADD_FAILURE() << "a forked child used its parent's object";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::closed);
    EXPECT_NE(std::string_view(error.what()).find("forked child"), std::string_view::npos);
  }
}

/// A node with one of everything, in the middle of talking to another.
struct Busy {
  Busy(const Settings& settings, Node& peer) : node(settings), other(peer) {
    node.peers.insert(other.endpoint.address());
    other.peers.insert(node.endpoint.address());
    node.finish((other.endpoint.receive(kOther, 1, {}).check(), node.endpoint.send(kOther, 1, {})));
    other.finish(1);
    pending = node.endpoint.async_receive(kOther, 2, {});
  }

  void expect_unharmed() {
    other.finish(other.endpoint.write(kOther, region.remote(), bytes_of(kWritten)));
    EXPECT_EQ(word, kWritten);
    other.finish(other.endpoint.send(kOther, 2, {}));
    EXPECT_EQ(pending.wait(kPatience).status, Errc::ok);
    EXPECT_FALSE(node.endpoint.next_event());
    EXPECT_FALSE(other.endpoint.next_event());
  }

  static constexpr std::uint64_t kWritten = 7;
  Node node;
  Node& other;
  std::uint64_t word = 0;
  MemoryRegion region{node.domain, bytes_of(word)};
  Counter counter{node.domain};
  Request pending;
};

TEST_P(Fork, AChildThatClosesAndDestroysEverythingLeavesItsParentAlone) {
  Node other(settings_);
  std::optional<Busy> busy(std::in_place, settings_, other);
  child([&] { busy.reset(); }).join();
  child([&] { busy->node.endpoint.close(); }).join();
  child([&] { busy->node.endpoint.abort(); }).join();
  busy->expect_unharmed();
}

TEST_P(Fork, AChildThatUsesWhatItInheritedIsRefused) {
  Node other(settings_);
  Busy busy(settings_, other);
  Node& node = busy.node;
  // So that the child often finds the lock held by a thread that it does not have.
  const std::jthread poller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) node.domain.progress();
  });
  child([&] {
    EXPECT_FALSE(node.endpoint.is_open());
    EXPECT_EQ(node.endpoint.send(kOther, 3, {}), Errc::closed);
    EXPECT_EQ(node.endpoint.receive(kOther, 3, {}), Errc::closed);
    EXPECT_EQ(node.endpoint.flush(), Errc::closed);
    EXPECT_EQ(node.peers.remove(kOther), Errc::closed);
    EXPECT_EQ(busy.counter.wait(1), Errc::closed);
    EXPECT_EQ(busy.pending.wait().status, Errc::closed);
    expect_refused([&] { node.queue.next(); });
    expect_refused([&] { node.domain.progress(); });
    expect_refused([&] { node.endpoint.next_event(); });
    expect_refused([&] { (void)node.endpoint.async_send(kOther, 3, {}); });
    expect_refused([&] { wait_any({&busy.pending, 1}); });
    expect_refused([&] { const MemoryRegion region(node.domain, bytes_of(busy.word)); });
    expect_refused([&] { Endpoint(node.domain, node.peers, node.queue); });
    expect_refused([&] { node.fabric.providers(); });
  }).join();
  busy.expect_unharmed();
}

TEST_P(Fork, AChildThatHasRunNoHandlersIsRefusedToo) {
  Node other(settings_);
  Busy busy(settings_, other);
  const auto pid = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
  if (pid == 0) {
    alarm(static_cast<unsigned>(to_seconds(kPromisedBound)));
    // A sanitizer knows nothing of this process, and would wait in `_exit` for threads that it lacks.
    syscall(SYS_exit_group, busy.node.endpoint.inject(kOther, 3, {}) == Errc::closed ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_EQ(status, 0);
  busy.expect_unharmed();
}

TEST_P(Fork, AChildThatOutlivesItsParentNeitherHidesTheCrashNorHoldsTheAddress) {
  // The orphan inherits the victim's end of the channel, and lives until the test closes the other.
  Process victim([&](const Channel& test) {
    Node node(settings_);
    meet(test, node);
    node.finish(node.endpoint.receive(kOther, 1, {}));
    if (fork() == 0) {
      test.put();
      test.get_bytes();
      _exit(0);
    }
    pause();
  });
  Node node(settings_);
  const Address address = victim.channel().get<Card>().address;
  victim.channel().put(Card{node.endpoint.address()});
  node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
  node.endpoint.receive(kOther, 2, {}).check();
  victim.channel().get();
  victim.kill();
  EXPECT_EQ(node.next().status, Errc::peer_exited);

  Node replacement(settings_, {.address = address});
  replacement.endpoint.receive(kAnyPeer, 3, {}).check();
  node.finish(node.endpoint.send(kOther, 3, {}));
  EXPECT_EQ(node.endpoint.route(kOther), std::string(GetParam()).substr(0, std::string(GetParam()).find(',')));
}

/// This process's sockets, and all that it has of Sennit's shared memory.
std::vector<std::string> sockets_and_shared_memory() {
  std::vector<std::string> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const std::string target = std::filesystem::read_symlink(entry);
    pollfd state{std::stoi(entry.path().filename())};
    if (poll(&state, 1, 0) == 1 && (state.revents & POLLHUP) != 0)
      continue;  // A connection that was shut down, and is being closed in the background.
    if (target.starts_with("socket:") || target.starts_with("/memfd:sennit")) found.push_back(target);
  }
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:sennit") != line.npos || line.find("SYSV") != line.npos) found.push_back(line);
  }
  return found;
}

TEST_P(Fork, AChildHasNoSocketAndNoSharedMemoryOfItsParent) {
  const std::size_t before = sockets_and_shared_memory().size() + 1;  // With the child's channel.
  Node other(settings_);
  Busy busy(settings_, other);
  child([&] {
    const std::vector<std::string> held = sockets_and_shared_memory();
    EXPECT_EQ(held.size(), before) << testing::PrintToString(held);
  }).join();
}

/// Those with a port or a local name, which leaves out the C library's own. It allocates nothing, since a sanitizer's
/// heap may be locked in a child.
int named_sockets() {
  int count = 0;
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    sockaddr_in name{};
    socklen_t size = sizeof name;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0) continue;
    if (name.sin_family == AF_UNIX ? size > sizeof name.sin_family : name.sin_family == AF_INET && name.sin_port != 0)
      ++count;
  }
  return count;
}

TEST_P(Fork, AChildGetsNoSocketThatAnotherThreadIsOpening) {
  const int before = named_sockets();
  Node node(settings_);
  const std::jthread opener([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) Endpoint(node.domain, node.peers, node.queue);
  });
  for (int i = 0; i < 200; ++i) {
    const pid_t worker = fork();
    if (worker == 0) _exit(named_sockets() - before);
    int status = -1;
    waitpid(worker, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

TEST(ForkOfAJob, TheChildIsRefusedAndMayDestroyIt) {
  std::optional job = Job::join({.settings = private_settings("shm,udp"), .survive = true});
  std::optional group = job->world().split(0);
  child([&] {
    expect_refused([&] { job->barrier(); });
    expect_refused([&] { (void)group->all_reduce(1); });
    expect_refused([&] { job->revoke(); });
    expect_refused([&] { job->recover(); });
    expect_refused([&] { job->finish(); });
    group.reset();
    job.reset();
  }).join();
  EXPECT_EQ(group->all_reduce(1), 1);
  job->finish();
}

TEST(ForkInC, TheChildGetsCodesAndNoExceptions) {
  const Settings own = private_settings("udp");
  const std::string key = "key=" + own.key, at = own.interface + ":0";
  const char* const settings[] = {key.c_str(), nullptr};
  sennit_endpoint* endpoint = nullptr;
  sennit_counter* counter = nullptr;
  ASSERT_EQ(sennit_open(&endpoint, at.c_str(), settings), SENNIT_OK);
  ASSERT_EQ(sennit_counter_open(endpoint, &counter), SENNIT_OK);
  child([&] {
    sennit_completion completion{};
    sennit_event event{};
    sennit_address address{};
    std::uint64_t count = 0;
    EXPECT_EQ(sennit_receive(endpoint, SENNIT_ANY_PEER, 1, 0, nullptr, 0, nullptr), SENNIT_CLOSED);
    EXPECT_EQ(sennit_next(endpoint, &completion, -1), SENNIT_CLOSED);
    EXPECT_EQ(sennit_wait(endpoint, &completion, 1, -1), 1);
    EXPECT_EQ(completion.error, SENNIT_CLOSED);
    EXPECT_EQ(sennit_next_event(endpoint, &event, -1), SENNIT_CLOSED);
    EXPECT_EQ(sennit_statistic(endpoint, "packets_sent", &count), SENNIT_CLOSED);
    EXPECT_EQ(sennit_address_of(endpoint, 0, &address), SENNIT_CLOSED);
    EXPECT_EQ(sennit_counter_wait(counter, 1, -1), SENNIT_CLOSED);
    EXPECT_LT(sennit_find(endpoint, &address), 0);
    sennit_counter_add(counter, sennit_counter_value(counter) + sennit_counter_errors(counter));
    sennit_interrupt(endpoint);
    sennit_counter_close(counter);
    sennit_close(endpoint);
  }).join();
  sennit_counter_close(counter);
  sennit_close(endpoint);
}

}  // namespace
}  // namespace sennit::test
