// One rank of a job whose ranks fork workers that never touch Sennit: one exits as programs do, one is killed, and one
// lives until the launcher has gone. With the argument `crash`, the job survives failures, and the first rank 0
// crashes.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sennit/sennit.hpp>

using namespace sennit;

namespace {

const pid_t kRank = getpid();

void fork_workers() {
  const pid_t launcher = getppid();
  for (const int signal : {0, SIGKILL}) {
    const pid_t worker = fork();
    if (worker == 0) {
      alarm(20);
      std::raise(signal);
      std::exit(0);
    }
    if (int status = 0; waitpid(worker, &status, 0) != worker || status != signal)
      throw std::runtime_error(fmt::format("a worker ended with status {}", status));
  }
  if (fork() != 0) return;
  setsid();
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) close(stream);
  for (alarm(60); kill(launcher, 0) == 0;) usleep(50'000);
  std::exit(0);
}

}  // namespace

// To the leak checker, what only the parent's threads point at has leaked in a worker.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __lsan_is_turned_off() { return getpid() != kRank ? 1 : 0; }

int main(int argc, char**) try {
  const bool crashes = argc > 1;
  static Job job = Job::join({.timeout = std::chrono::seconds(20), .survive = crashes});  // So that `exit` destroys it.
  if (job.epoch() == 0) {
    job.barrier();
    fork_workers();
    try {
      job.barrier();
      if (crashes && job.rank() == 0) std::raise(SIGKILL);
      job.barrier();
    } catch (const Error&) {
      job.recover({.timeout = std::chrono::seconds(20)});
    }
  }
  if (job.world().all_reduce(1) == job.size()) fmt::print("ok {} of {}\n", job.rank(), job.size());
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  _exit(3);
}
