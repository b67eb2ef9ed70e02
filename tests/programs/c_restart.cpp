// Two ranks that use the C interface alone. Rank 1 is killed with operations pending, and must be started again.
#include <fmt/core.h>
#include <sennit/sennit.h>

#include <array>
#include <csignal>
#include <thread>
#include <vector>

#define REQUIRE(condition) require(condition, #condition)

namespace {

enum Tag : std::uint64_t { kBuffered, kNeverSent, kNeverReceived, kDie, kWelcome };
constexpr std::uint64_t kAnyTag = ~std::uint64_t{0};
constexpr double kPatience = 60;

void require(bool holds, const char* what) {
  if (!holds) throw std::runtime_error(fmt::format("not so: {}; the last error was \"{}\"", what, sennit_last_error()));
}

bool is_peer_failure(int error) { return error == SENNIT_PEER_EXITED || error == SENNIT_PEER_RESTARTED; }

void expect_message(sennit_job* job, Tag tag, int content) {
  int got = 0;
  sennit_completion done{};
  REQUIRE(sennit_receive(job, 0, tag, tag == kWelcome ? kAnyTag : 0, &got, sizeof got, nullptr) == SENNIT_OK);
  REQUIRE(sennit_wait(job, &done, 1, kPatience) == 1);
  REQUIRE(done.error == SENNIT_OK && done.tag == tag && done.peer == 0 && done.size == sizeof got && got == content);
}

void inject(sennit_job* job, Tag tag, int content) {
  REQUIRE(sennit_inject(job, 1, tag, &content, sizeof content) == SENNIT_OK);
  *static_cast<volatile int*>(&content) = 0;
}

void cancel_two(sennit_job* job) {
  std::array<int, 2> buffers{};
  std::array<sennit_completion, 3> done{};
  for (int& buffer : buffers) REQUIRE(sennit_receive(job, 1, kNeverSent, 0, &buffer, sizeof buffer, &buffer) == 0);
  REQUIRE(sennit_wait(job, done.data(), done.size(), 0) == 0);
  for (int& buffer : buffers) {
    REQUIRE(sennit_cancel(job, &buffer) == 1);
    REQUIRE(sennit_cancel(job, &buffer) == 0);
  }
  for (int& buffer : buffers) {
    REQUIRE(sennit_wait(job, done.data(), 1, kPatience) == 1);
    REQUIRE(done[0].context == &buffer && done[0].error == SENNIT_CANCELED && done[0].operation == SENNIT_RECEIVE);
  }
  REQUIRE(sennit_wait(job, done.data(), done.size(), 0.01) == 0);
}

void flush_waits_for_the_receive(sennit_job* job) {
  const std::vector<char> too_large((16 << 10) + 1);
  REQUIRE(sennit_inject(job, 1, kBuffered, too_large.data(), too_large.size()) == SENNIT_TOO_LARGE);
  inject(job, kBuffered, 11);
  REQUIRE(sennit_flush(job, 0.05) == SENNIT_TIMED_OUT);
  REQUIRE(sennit_barrier(job) == SENNIT_OK);
  REQUIRE(sennit_flush(job, kPatience) == SENNIT_OK);
}

void outlive_the_peer(sennit_job* job) {
  int buffer = 0;
  sennit_completion done{};
  REQUIRE(sennit_receive(job, 1, kNeverSent, 0, &buffer, sizeof buffer, &buffer) == SENNIT_OK);
  inject(job, kNeverReceived, 22);
  inject(job, kDie, 33);
  REQUIRE(sennit_wait(job, &done, 1, kPatience) == 1);
  REQUIRE(done.context == &buffer && done.peer == 1 && is_peer_failure(done.error));
  REQUIRE(std::string_view(sennit_last_error()).find("peer 1") != std::string_view::npos);
  REQUIRE(sennit_is_peer_failure(done.error) && sennit_last_failed_rank() == 1);
  REQUIRE(is_peer_failure(sennit_flush(job, kPatience)));

  std::array<int, 2> ranks{};
  int count = 0;
  for (; count == 0; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    REQUIRE(sennit_refresh(job, ranks.data(), &count) == SENNIT_OK);
  }
  REQUIRE(count == 1 && ranks[0] == 1);
  REQUIRE(sennit_barrier(job) == SENNIT_OK);
  inject(job, kWelcome, 44);
  REQUIRE(sennit_flush(job, kPatience) == SENNIT_OK);
}

void be_killed(sennit_job* job) {
  REQUIRE(sennit_barrier(job) == SENNIT_OK);
  expect_message(job, kBuffered, 11);
  expect_message(job, kDie, 33);
  std::raise(SIGKILL);
}

}  // namespace

int main() try {
  sennit_job* job = nullptr;
  REQUIRE(sennit_join(&job, kPatience) == SENNIT_OK);
  const char* restarts = std::getenv("SENNIT_JOB_RESTARTS");
  if (restarts != nullptr && std::atoi(restarts) > 0) {
    REQUIRE(sennit_barrier(job) == SENNIT_OK);
    expect_message(job, kWelcome, 44);
  } else if (sennit_rank(job) == 1) {
    be_killed(job);
  } else {
    cancel_two(job);
    flush_waits_for_the_receive(job);
    outlive_the_peer(job);
  }
  fmt::print("ok {} of {}\n", sennit_rank(job), sennit_size(job));
  sennit_leave(job);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
