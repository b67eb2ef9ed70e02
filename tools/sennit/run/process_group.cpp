#include "run/process_group.hpp"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace sennit::tool {
namespace {

[[noreturn]] void stand_guard(int lifeline) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_NAME, "sennit-guard");
  char byte = 0;
  // Bytes come only if the launcher was started without a standard error, and the pipe has taken its number.
  for (ssize_t got = 0; (got = read(lifeline, &byte, 1)) > 0 || (got < 0 && errno == EINTR);) {
  }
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

ProcessGroup::ProcessGroup() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("make a pipe");
  const FileDescriptor guards_end(ends[0]);
  lifeline_ = FileDescriptor(ends[1]);
  // Orphans of the group become ours, so that the destructor can wait until the last has gone.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  guard_ = fork();
  if (guard_ < 0) throw_system_error("start a process");
  if (guard_ == 0) {
    close(lifeline_.get());
    stand_guard(guards_end.get());
  }
  setpgid(guard_, guard_);
}

ProcessGroup::~ProcessGroup() {
  signal(SIGKILL);
  while (waitpid(-guard_, nullptr, 0) > 0) {
  }
}

pid_t ProcessGroup::start(const ProcessSpec& spec) {
  const std::vector<std::string> environment = environment_with(spec.variables);
  std::optional<Pinned> pinned;
  if (spec.cpu) pinned.emplace(*spec.cpu);

  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  posix_spawnattr_setpgroup(&attributes, guard_);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (!spec.keeps_input) posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);

  pid_t pid = -1;
  const int failure = posix_spawnp(&pid, spec.command[0].c_str(), &actions, &attributes,
                                   pointers_to(spec.command).data(), pointers_to(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  errno = failure;
  if (failure != 0) throw_system_error("run " + spec.command[0]);
  return pid;
}

void ProcessGroup::signal(int number) const { kill(-guard_, number); }

}  // namespace sennit::tool
