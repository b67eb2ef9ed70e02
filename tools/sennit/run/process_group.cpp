#include "run/process_group.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <termios.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <sstream>
#include <tuple>

#include "base/secret.hpp"
#include "run/strays.hpp"

namespace sennit::tool {
namespace {

/// Looks again until it finds no more, since they may be starting others. Returns those that it has killed.
std::set<pid_t> kill_strays(pid_t group, const std::set<pid_t>& started, const std::string& mark) {
  std::set<pid_t> killed;
  for (bool found = true; std::exchange(found, false);) {
    for (const pid_t pid : find_strays(group, started, mark))
      found |= kill(pid, SIGKILL) == 0 && killed.insert(pid).second;
  }
  return killed;
}

/// Moves a descriptor out of the place of a standard stream that we were started without.
FileDescriptor beyond_standard_streams(int descriptor) {
  const FileDescriptor original(descriptor);
  return own_or_throw(fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "make a pipe");
}

/// The end to read from, and the end to write to.
std::pair<FileDescriptor, FileDescriptor> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("make a pipe");
  return {beyond_standard_streams(ends[0]), beyond_standard_streams(ends[1])};
}

// The pipe closes before the launcher's death makes our group an orphan. If a member were stopped by then, the kernel
// would send SIGHUP to all. A signal to a group waits for the lock under which it decides that.
void await_orphaning(pid_t launcher) {
  while (getppid() == launcher) usleep(100);
  kill(-getpid(), 0);
}

/// Whoever kills the launcher by its name, or by a word of its command line, must not hit the guard with it.
void take_own_name() {
  constexpr std::string_view kName = "lifeline";
  prctl(PR_SET_NAME, kName.data());
  std::string line;
  std::ifstream file("/proc/self/cmdline");
  for (char each = 0; file.get(each);) line += each;
  // The arguments lie in a row, from the program's name on.
  const std::string_view program = program_invocation_name;
  if (program.empty() || !line.starts_with(program)) return;
  std::fill_n(program_invocation_name, line.size(), '\0');
  kName.copy(program_invocation_name, line.size() - 1);
}

/// The pipe brings the number of each process that is started, and its negative once that has ended.
[[noreturn]] void stand_guard(pid_t launcher, int lifeline, const std::string& mark) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  take_own_name();
  std::set<pid_t> started;
  for (pid_t word = 0; read(lifeline, &word, sizeof word) == sizeof word;) {
    if (word > 0) started.insert(word);
    started.erase(-word);
  }
  await_orphaning(launcher);
  // The search takes long on a busy machine, and meanwhile the ranks must not act. Killing them would hide their
  // children.
  for (const pid_t pid : started) kill(pid, SIGSTOP);
  kill_strays(getpid(), started, mark);
  kill(-getpid(), SIGKILL);
  _exit(0);
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::vector<std::string>& variables) {
  std::vector<std::string> all = variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view inherited = *entry;
    const std::string_view name = inherited.substr(0, inherited.find('=') + 1);
    if (std::ranges::none_of(variables, [&](const std::string& set) { return set.starts_with(name); })) {
      all.emplace_back(inherited);
    }
  }
  return all;
}

/// Where to look for a program, in order.
std::vector<std::string> paths_of(const std::string& program) {
  if (program.empty() || program.find('/') != std::string::npos) return {program};
  const char* const folders = std::getenv("PATH");
  std::istringstream list(std::string(folders != nullptr ? folders : "/bin:/usr/bin") + ':');
  std::vector<std::string> paths;
  for (std::string folder; std::getline(list, folder, ':');)
    paths.push_back(folder.empty() ? program : folder + '/' + program);
  return paths;
}

/// Like `execvpe`, but gives `sh` no file of an unknown format: an empty one would count as a success.
void execute_first(const std::vector<std::string>& paths, char* const* arguments, char* const* environment) {
  bool denied = false;
  for (const std::string& path : paths) {
    execve(path.c_str(), arguments, environment);
    denied |= errno == EACCES;
    if (errno != EACCES && errno != ENOENT && errno != ENOTDIR && errno != ESTALE) return;
  }
  if (denied) errno = EACCES;
}

/// A child inherits its CPUs from the thread that starts it.
class Pinned {
 public:
  explicit Pinned(int cpu) {
    cpu_set_t one{};
    CPU_SET(cpu, &one);
    if (sched_getaffinity(0, sizeof before_, &before_) != 0 || sched_setaffinity(0, sizeof one, &one) != 0) {
      throw_system_error("pin a rank");
    }
  }
  ~Pinned() { sched_setaffinity(0, sizeof before_, &before_); }

 private:
  cpu_set_t before_{};
};

}  // namespace

ProcessGroup::ProcessGroup() : mark_(fmt::format("SENNIT_JOB_LAUNCH={:x}", unguessable_number())) {
  auto [guards_end, own_end] = make_pipe();
  lifeline_ = std::move(own_end);
  // Orphans of the group become ours, so that the destructor can wait until the last has gone.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t launcher = getpid();
  guard_ = fork();
  if (guard_ < 0) throw_system_error("start a process");
  if (guard_ == 0) {
    close(lifeline_.get());
    stand_guard(launcher, guards_end.get(), mark_);
  }
  setpgid(guard_, guard_);
  getrlimit(RLIMIT_NOFILE, &given_file_limit_);
  const rlimit raised{given_file_limit_.rlim_max, given_file_limit_.rlim_max};
  setrlimit(RLIMIT_NOFILE, &raised);
}

ProcessGroup::~ProcessGroup() {
  const std::set<pid_t> strays = kill_strays(guard_, started_, mark_);
  kill(-guard_, SIGKILL);
  while (waitpid(-guard_, nullptr, 0) > 0) {
  }
  for (const pid_t stray : strays) waitpid(stray, nullptr, 0);
}

bool ProcessGroup::prepare_child(const ProcessSpec& spec) const {
  if (!spec.keeps_input) {
    close(STDIN_FILENO);
    if (open("/dev/null", O_RDONLY) != STDIN_FILENO) return false;
  }
  setrlimit(RLIMIT_NOFILE, &given_file_limit_);
  // The ranks are not the terminal's foreground group, but may write where the launcher may.
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    if (termios modes{}; tcgetattr(output, &modes) == 0 && (modes.c_lflag & TOSTOP) != 0) std::signal(SIGTTOU, SIG_IGN);
  }
  // The terminal stops a whole group, but must not stop this process while the launcher waits for its `exec`. That
  // resets the handler.
  for (const int signal : {SIGTTIN, SIGTTOU}) {
    if (std::signal(signal, [](int) {}) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
  sigset_t none;
  sigemptyset(&none);
  return setpgid(0, guard_) == 0 && sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
}

pid_t ProcessGroup::start(const ProcessSpec& spec) {
  std::vector<std::string> variables = spec.variables;
  variables.push_back(mark_);
  const std::vector<std::string> environment = environment_with(variables);
  std::optional<Pinned> pinned;
  if (spec.cpu) pinned.emplace(*spec.cpu);

  const std::vector<char*> arguments = pointers_to(spec.command), entries = pointers_to(environment);
  const std::vector<std::string> paths = paths_of(spec.command[0]);
  auto [failure_read, failure_written] = make_pipe();
  const pid_t pid = fork();
  if (pid < 0) throw_system_error("run " + spec.command[0]);
  if (pid == 0) {
    if (prepare_child(spec)) execute_first(paths, arguments.data(), entries.data());
    const int failure = errno;
    std::ignore = write(failure_written.get(), &failure, sizeof failure);
    _exit(EXIT_FAILURE);
  }
  failure_written = {};
  if (int failure = 0; read(failure_read.get(), &failure, sizeof failure) == sizeof failure) {
    waitpid(pid, nullptr, 0);
    errno = failure;
    throw_system_error("run " + spec.command[0]);
  }
  started_.insert(pid);
  tell_guard(pid);
  return pid;
}

void ProcessGroup::forget(pid_t pid) {
  started_.erase(pid);
  tell_guard(-pid);
}

void ProcessGroup::tell_guard(pid_t word) {
  if (write(lifeline_.get(), &word, sizeof word) < 0) return;  // It has been killed, along with the group.
}

std::size_t ProcessGroup::size() const {
  return std::ranges::count_if(find_launched(guard_, started_, mark_), [this](pid_t pid) { return pid != guard_; });
}

void ProcessGroup::signal(int number) const {
  for (const pid_t stray : find_strays(guard_, started_, mark_)) kill(stray, number);
  kill(-guard_, number);
}

}  // namespace sennit::tool
