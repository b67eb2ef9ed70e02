// One rank of a job that survives failures, in which some come late to `finish` or to `recover`. The test says when,
// by making files in the folder DIR. It prints "ok RANK of SIZE" if all goes as it should.
#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

namespace {

void await_file(const char* name) {
  while (!std::filesystem::exists(std::filesystem::path(std::getenv("DIR")) / name)) std::this_thread::sleep_for(10ms);
}

bool recovers(Job& job, const RecoveryOptions& options) try {
  job.recover(options);
  return true;
} catch (const Error& error) {
  if (error.code() != Errc::timed_out) throw;
  return false;
}

/// Rank 0 runs out of time and does other work, while rank 1 calls twice.
void recover_in_turns(Job& job) {
  if (job.rank() == 1) await_file("first");
  int interruptions = 0;
  if (recovers(job, {.timeout = 1s, .on_wait = [&] { ++interruptions; }}) || interruptions == 0)
    throw std::runtime_error("`recover` did not wait as it was told");
  fmt::print(stderr, "rank {} timed out\n", job.rank());
  if (job.rank() == 0) await_file("second");
  job.recover();
  if (job.epoch() != 1 || job.world().all_reduce(1) != job.size()) throw std::runtime_error("the wrong epoch");
}

/// Rank 1 enters the next epoch and revokes it, between two calls of rank 0.
void revoke_between_turns(Job& job) {
  if (job.rank() == 1) {
    await_file("first");
    while (job.epoch() == 0) recovers(job, {.timeout = 100ms});
    job.revoke();
    job.recover();
    std::this_thread::sleep_for(300ms);
    fmt::print(stderr, "rank 1 timed out\n");
  } else {
    recovers(job, {.timeout = 100ms});
    fmt::print(stderr, "rank 0 timed out\n");
    await_file("second");
    job.recover();
    const std::optional<Completion> completion = job.queue().next(10s);
    if (!completion || completion->status != Errc::revoked) throw std::runtime_error("the queue is silent");
  }
  job.recover();
}

}  // namespace

int main(int count, char** words) try {
  Job job = Job::join({.survive = true});
  job.barrier();
  fmt::print(stderr, "rank {} has pid {}\n", job.rank(), getpid());
  if (count > 1 && std::string_view(words[1]) == "recover") {
    recover_in_turns(job);
  } else if (count > 1) {
    revoke_between_turns(job);
  } else if (job.rank() == 2) {
    await_file("first");
  }
  job.finish();
  fmt::print("ok {} of {}\n", job.rank(), job.size());
  std::fflush(stdout);
  _exit(0);  // What `finish` promises must not depend on a destructor.
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
