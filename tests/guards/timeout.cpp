// Stands in for GNU timeout, and becomes it, so that the process id, signals and statuses are the same. If the limit is
// a guard, then GNU timeout gets none, and a companion ends its wait by SIGALRM, as its own timer would.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <span>
#include <string>
#include <string_view>

#include "guards/companion.hpp"

namespace sennit::test {
namespace {

/// A shorter limit may be a verdict on a promise's 10 s. `within` in functions.sh has the same rule.
constexpr std::chrono::seconds kShortestGuard{20};
constexpr int kTimeoutFailed = 125;

/// The argument that holds the limit, or null. An option that is not known here is taken for a limit that is no guard.
char** find_limit(std::span<char*> arguments) {
  for (std::size_t i = 1; i < arguments.size(); ++i) {
    const std::string_view word = arguments[i];
    if (word == "-k" || word == "-s") {
      ++i;
    } else if (word != "--foreground") {
      return &arguments[i];
    }
  }
  return nullptr;
}

/// Zero unless the limit is a bare whole number.
std::chrono::seconds bare_seconds(const char* limit) {
  char* rest = nullptr;
  const long seconds = std::strtol(limit, &rest, 10);
  return std::chrono::seconds(*rest == 0 ? seconds : 0);
}

/// The wall clock, less the time that has been excused. It goes on if `guard-clock` stops.
class GuardClock {
 public:
  explicit GuardClock(const char* path) : path_(path) {}

  std::chrono::microseconds now() {
    if (std::int64_t read = 0; std::ifstream(path_) >> read) excused_ = std::chrono::microseconds(read);
    return duration_cast<std::chrono::microseconds>(std::chrono::steady_clock::now().time_since_epoch()) - excused_;
  }

 private:
  const char* path_;
  std::chrono::microseconds excused_{};
};

bool begin_guard(GuardClock clock, std::chrono::seconds limit) {
  const auto end = clock.now() + limit;
  return accompany(getpid(), [&](int descriptor) {
    for (auto left = end - clock.now(); left.count() > 0; left = end - clock.now()) {
      if (!outlives(descriptor, left)) return;
    }
    syscall(SYS_pidfd_send_signal, descriptor, SIGALRM, nullptr, 0);
  });
}

}  // namespace
}  // namespace sennit::test

int main(int argc, char** argv) {
  using namespace sennit::test;
  const char* path = std::getenv(kGuardClockVariable);
  char** limit = find_limit({argv, std::size_t(argc)});
  std::string no_limit = "0";
  if (path != nullptr && limit != nullptr && bare_seconds(*limit) >= kShortestGuard &&
      begin_guard(GuardClock(path), bare_seconds(*limit))) {
    *limit = no_limit.data();
  }
  execv("/usr/bin/timeout", argv);
  std::perror("/usr/bin/timeout");
  return kTimeoutFailed;
}
