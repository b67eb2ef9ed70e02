#include "bindings/libfabric/mpi/announcements.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <filesystem>
#include <mutex>
#include <vector>

#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/provider.hpp"
#include "sennit/status.hpp"
#include "src/base/clock.hpp"
#include "src/base/file_descriptor.hpp"
#include "src/base/mpirun_stream.hpp"

namespace sennit::plugin {
namespace {

namespace fs = std::filesystem;

/// Its arguments are the announcement, the rank's address, and the rank's lineage if its output leads straight to the
/// launcher. It runs in the background, so that it is no child for which the program might wait. A wrapper that adopts
/// or traces it may still wait for it or kill it, and it then watches only the rank.
constexpr char kWitness[] = R"(exec 3<&0; {
  rank=$1; shift
  say() { printf '%s\n%s\n' "$0 $1 $rank $2 ." "$0 $1 $rank $2 ."; }
  beat() { [ -z "$1" ] || [ "$heart" ] || { while [ -e "/proc/$1" ] && say alive; do sleep 1 >/dev/null; done & heart=$!; }; }
  read -r state <&3
  while read -r field id; do
    case $field in PPid: | TracerPid:) case " $* " in *" $id "*) set -- ;; esac ;; esac
  done </proc/self/status
  [ -z "$1" ] || say watched
  while read -r line <&3; do state=$line; case $state in 1*) beat "$1" ;; esac; done
  say exited "$state"
  while [ "$2" ] && [ -e "/proc/$1/fd/2" ]; do beat "$1"; sleep 0.1; done
  say over
  [ -z "$heart" ] || kill -KILL "$heart"
} &)";

// None of these has a destructor: the program's exit handlers may still call MPI.
std::atomic<int> launcher =
    STDERR_FILENO;  ///< Once the rank has joined, a descriptor that the program cannot redirect.
std::atomic<int> witness = -1;
std::atomic<int> open_endpoints = 0;
std::atomic<int> exit_status = -1;
Address own_address;

void announce(std::string_view news) {
  if (!announcement().empty()) write_announcement(launcher, announcement(), news);
}

void announce_as_needed(const Settings& settings) {
  std::string adapters = settings.interface;
  std::erase(adapters, ' ');
  announce(fmt::format("needed {} {} {} {}", own_address.to_string(), to_seconds(settings.peer_timeout),
                       adapters.empty() ? "-" : adapters, name_own_rank()));
}

void tell_witness() {
  if (witness < 0) return;
  const std::string state = fmt::format("{:d} {}", open_endpoints == 0, exit_status.load()), line = state + '\n';
  send(witness, line.data(), line.size(), MSG_NOSIGNAL);
  if (open_endpoints == 0 || exit_status >= 0) announce(fmt::format("leaving {} {}", own_address.to_string(), state));
}

void start_witness() {
  std::deque<std::string> processes = lineage();
  launcher = open_launchers_pipe(processes);
  if (launcher < 0) {
    processes.clear();
    launcher = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  }
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) throw_system_error("open a pair of sockets");
  const FileDescriptor input(ends[0]);
  witness = ends[1];
  pthread_atfork(nullptr, nullptr, [] {
    if (witness < 0) return;
    close(witness.exchange(-1));
    close(launcher.exchange(STDERR_FILENO));
  });

  const std::string prefix(announcement()), address = own_address.to_string();
  std::vector<const char*> words{"sh", "-c", kWitness, prefix.c_str(), address.c_str()};
  for (const std::string& process : processes) words.push_back(process.c_str());
  words.push_back(nullptr);
  const char* const own_path = std::getenv("PATH");
  std::string path = fmt::format("PATH=/usr/bin:/bin:{}", own_path != nullptr ? own_path : "/");
  char* const variables[] = {path.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, launcher, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  std::error_code ignored;
  for (const auto& each : fs::directory_iterator("/proc/self/fd", ignored)) {
    if (const int number = std::stoi(each.path().filename()); number > STDOUT_FILENO)
      posix_spawn_file_actions_addclose(&actions, number);
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);  // The launcher kills a rank's whole process group.
  pid_t shell = 0;
  errno = posix_spawn(&shell, "/bin/sh", &actions, &attributes, const_cast<char* const*>(words.data()), variables);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (shell == 0) throw_system_error("start /bin/sh, which reports this rank's end to sennit mpirun");
  waitpid(shell, nullptr, 0);
}

}  // namespace

void announce_endpoint() { announce("opened"); }

AnnouncedRank::AnnouncedRank(const Address& own, const Settings& settings, bool survives_failures) {
  static std::once_flag joined;
  std::call_once(joined, [&] {
    if (announcement().empty()) return;
    own_address = own;
    start_witness();
    on_exit([](int status, void*) { announce_exit(status); }, nullptr);
    if (!survives_failures) announce_as_needed(settings);
  });
  ++open_endpoints;
  const char* const wrapper = std::getenv("FI_SENNIT_WRAPPER_NAME");
  announce(fmt::format("joined {} {} {:d} {}", own_address.to_string(), own.to_string(), survives_failures,
                       wrapper != nullptr ? wrapper : "-"));
  tell_witness();
}

AnnouncedRank::~AnnouncedRank() {
  --open_endpoints;
  tell_witness();
}

void announce_end_of_job() { announce("ended " + own_address.to_string()); }

void announce_abort(int status) { announce(fmt::format("aborted {} {}", own_address.to_string(), status & 0xff)); }

void announce_outage() { announce("outage " + own_address.to_string()); }

void announce_failure(const Address& peer, std::string_view text) {
  announce(fmt::format("failed {} {}", peer.to_string(), text));
}

void announce_exit(int status) {
  exit_status = status & 0xff;
  tell_witness();
}

}  // namespace sennit::plugin
