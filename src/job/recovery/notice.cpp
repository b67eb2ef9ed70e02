#include "job/recovery/notice.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/file_descriptor.hpp"
#include "job/bootstrap/launch.hpp"

namespace sennit::recovery {
namespace {

constinit std::atomic<bool> notice_has_come = false, is_from_launcher = false;
constinit std::atomic<pid_t> listener = 0;

// A forked child, such as a loader's worker, inherits the handler. Its rank needs it until it has left, even if
// all processes of the machine get the signal. But it must still end when its parent tells it to, or the rank is gone.
void take_signal(int signal, siginfo_t* facts, void* /*context*/) {
  if (facts->si_code == SI_QUEUE && facts->si_pid == getppid()) is_from_launcher = true;
  if (getpid() == listener) return give_notice();
  const int saved_errno = errno;
  const bool is_orphan = kill(listener, 0) != 0;
  errno = saved_errno;
  const pid_t sender = facts->si_pid;
  if (!is_orphan && sender != listener && sender != getppid() && sender != getpid()) return;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

int notice_signal(std::string_view text) {
  constexpr std::array<std::pair<std::string_view, int>, 6> kSignals{
      {{"TERM", SIGTERM}, {"USR1", SIGUSR1}, {"USR2", SIGUSR2}, {"HUP", SIGHUP}, {"INT", SIGINT}, {"XCPU", SIGXCPU}}};
  std::string name = bootstrap::trimmed_name(text);
  std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::toupper(letter); });
  if (name.starts_with("SIG")) name.erase(0, 3);
  for (const auto& [known, signal] : kSignals) {
    if (name == known || name == std::to_string(signal)) return signal;
  }
  throw Error(Errc::bad_setting,
              fmt::format("'{}' is no signal that can give notice: use TERM, USR1, USR2, HUP, INT or XCPU", text));
}

void listen_for_notice(int signal) {
  listener = getpid();
  struct sigaction action{};
  action.sa_sigaction = take_signal;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  if (sigaction(signal, &action, nullptr) != 0) throw_system_error("listen for notice");
}

void give_notice() noexcept { notice_has_come = true; }
Notice notice() {
  return is_from_launcher ? Notice::for_launcher : notice_has_come ? Notice::for_process : Notice::none;
}

}  // namespace sennit::recovery
