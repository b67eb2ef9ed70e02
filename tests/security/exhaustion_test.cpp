// The operating system says no, at each point in turn. tests/out_of_memory does the same with `operator new`.
#include <gtest/gtest.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "support/memory.hpp"
#include "support/netlab.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// How an operation ended, if it has.
using Ending = std::optional<Status>;

Ending auth_reject(Status posted) { return posted.ok() ? std::nullopt : Ending(posted); }

Ending ending_within(Node& node, Duration timeout) {
  const std::optional<Completion> completion = node.queue.next(timeout);
  return completion ? Ending(completion->status) : std::nullopt;
}

/// Whether two new endpoints can exchange a message at the first try. If not, they must say so, and in time.
bool can_talk(const Settings& settings, ConstBytes message, Bytes buffer) try {
  Node a(settings), b(settings);
  const Peer sender = b.peers.insert(a.endpoint.address());
  Ending received = auth_reject(b.endpoint.receive(sender, 0, buffer));
  Ending sent = auth_reject(a.endpoint.send(a.peers.insert(b.endpoint.address()), 0, message));
  (void)a.queue.descriptor();
  bool first_try = true;
  for (const auto end = std::chrono::steady_clock::now() + kPatience; !sent; sent = ending_within(a, 10ms)) {
    if (std::chrono::steady_clock::now() > end) throw std::runtime_error("the send never ended");
    if (!received) received = ending_within(b, 0ms);
    // The receiver's call may fail while the sender's gets through. The send then rightly waits for another receive.
    if (received && received->outcome() == Outcome::did_not_happen) {
      first_try = false;
      received = auth_reject(b.endpoint.receive(sender, 0, buffer));
    }
  }
  if (!sent->ok()) b.endpoint.cancel(nullptr);
  if (!received) received = b.next().status;
  EXPECT_TRUE(!(sent->ok() || received->ok()) || std::ranges::equal(message, buffer));
  return first_try && sent->ok() && received->ok();
} catch (const Error&) {
  return false;
} catch (const std::bad_alloc&) {  // The test's own copy of the settings, or an error's text.
  return false;
}

std::size_t mapped_bytes() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * getpagesize();
}

class Exhaustion : public testing::TestWithParam<std::tuple<const char*, bool>> {
 protected:
  Exhaustion() {
    settings.encrypt = std::get<1>(GetParam());
    settings.peer_timeout = 300ms;
  }

  /// In a process of its own, after `restrict`.
  bool works_after(const std::function<void()>& restrict) {
    Process child([&](const Channel& test) {
      rlimit descriptors{};
      getrlimit(RLIMIT_NOFILE, &descriptors);
      restrict();
      test.put(can_talk(settings, message_, buffer_));
      setrlimit(RLIMIT_NOFILE, &descriptors);  // The leak checker needs some, at exit.
    });
    const bool works = child.channel().get();
    child.join();
    return works;
  }

  /// Raises a limit from nothing until all works.
  void raise_limit(int resource, rlim_t step, const std::function<rlim_t()>& floor = [] { return 0; }) {
    rlim_t room = 0;
    const auto restrict = [&] {
      rlimit limit{};
      getrlimit(resource, &limit);
      limit.rlim_cur = floor() + room;
      ASSERT_EQ(setrlimit(resource, &limit), 0);
    };
    while (!works_after(restrict) && !HasFailure()) ASSERT_LT(room += step, 4000 * step);
    EXPECT_FALSE(HasFailure()) << "with room for " << room;
  }

  Settings settings = private_settings(std::get<0>(GetParam()));

 private:
  Buffer message_ = pattern(1 << 20, 1), buffer_ = pattern(1 << 20, 2);
};
INSTANTIATE_TEST_SUITE_P(Over, Exhaustion,
                         testing::Values(std::tuple("shm", false), std::tuple("shm,udp", false),
                                         std::tuple("udp", true), std::tuple("direct", false)));

TEST_P(Exhaustion, RunningOutOfDescriptorsIsAnError) { raise_limit(RLIMIT_NOFILE, 1); }

TEST_P(Exhaustion, RunningOutOfAddressSpaceIsAnError) {
  if (mapped_bytes() > std::size_t{1} << 40) GTEST_SKIP() << "a sanitizer dies when it cannot map its own memory";
  raise_limit(RLIMIT_AS, 64 << 10, mapped_bytes);
  if (!settings.encrypt) return;
  settings.cipher = CipherChoice::aes_gcm;  // Only its keys need memory.
  raise_limit(RLIMIT_AS, 64 << 10, mapped_bytes);
}

// Shared memory counts as a file, and the kernel answers one that is too large with a signal.
TEST_P(Exhaustion, ReachingTheFileSizeLimitIsAnError) { raise_limit(RLIMIT_FSIZE, 256 << 10); }

TEST_P(Exhaustion, AFullDevShmDoesNotMatter) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  EXPECT_TRUE(works_after([this] {
    settings.peer_timeout = Settings().peer_timeout;
    ASSERT_TRUE(use_tiny_dev_shm(MS_RDONLY));
  }));
}

}  // namespace
}  // namespace sennit::test
