#include "child.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <thread>

#include "base/clock.hpp"

namespace sennit::tool {

Pipe Pipe::open() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw_system_error("open a pipe");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

void replace_process(std::vector<std::string> words, const char* remedy) {
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const std::string complaint = fmt::format("sennit: cannot run {}; {}", words.front(), remedy);
  execvp(argv[0], argv.data());
  std::perror(complaint.c_str());
  _exit(127);
}

Child::Child(std::vector<std::string> words, Streams streams, const char* remedy) {
  std::signal(SIGCHLD, SIG_DFL);  // If our parent left it ignored, there would be no status to collect.
  id_ = fork();
  if (id_ < 0) throw_system_error("start " + words.front());
  if (id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (streams.input >= 0) dup2(streams.input, STDIN_FILENO);
  if (streams.output >= 0) dup2(streams.output, STDOUT_FILENO);
  if (streams.errors >= 0) dup2(streams.errors, STDERR_FILENO);
  replace_process(std::move(words), remedy);
}

Child::~Child() {
  if (status_) return;
  kill(id_, SIGKILL);
  wait();
}

std::optional<int> Child::wait(Duration timeout) {
  constexpr std::chrono::milliseconds kBetweenLooks(10);
  for (const Time deadline = deadline_after(now(), timeout); !status_; std::this_thread::sleep_for(kBetweenLooks)) {
    if (int ending = 0; waitpid(id_, &ending, timeout == kForever ? 0 : WNOHANG) == id_)
      return status_ = WIFEXITED(ending) ? WEXITSTATUS(ending) : 128 + WTERMSIG(ending);
    if (now() >= deadline) break;
  }
  return status_;
}

int Child::stop(Duration time_to_obey) {
  if (!status_) kill(id_, SIGTERM);
  if (!wait(time_to_obey)) kill(id_, SIGKILL);
  return wait().value_or(1);
}

}  // namespace sennit::tool
