#include "support/process.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <system_error>
#include <utility>

namespace sennit::test {
namespace {

constexpr std::size_t kLargestMessage = 64 << 10;

/// Set in a child whose parent had several threads. It has copies of their memory, but not the stacks that refer to it.
bool lacks_parents_threads = false;

bool has_several_threads() {
  std::error_code ignored;
  return std::distance(std::filesystem::directory_iterator("/proc/self/task", ignored), {}) > 1;
}

[[noreturn]] void run_child(const std::function<void(const Channel&)>& body, int descriptor) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    body(Channel(descriptor));
  } catch (const std::exception& error) {
    ADD_FAILURE() << "in a child process: " << error.what();
  }
  std::exit(testing::Test::HasFailure() ? 1 : 0);  // Not _exit, so that the sanitizers have their say.
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int __lsan_is_turned_off() { return lacks_parents_threads; }

Channel::~Channel() { close(descriptor_); }

void Channel::put_bytes(std::string_view bytes) const { send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL); }

std::optional<std::string> Channel::get_bytes() const {
  pollfd readable{descriptor_, POLLIN, 0};
  if (poll(&readable, 1, std::chrono::milliseconds(kPatience).count()) == 0) {
    throw std::runtime_error("the other process hangs");
  }
  std::string bytes(kLargestMessage, '\0');
  const ssize_t size = recv(descriptor_, bytes.data(), bytes.size(), 0);
  return size > 0 ? std::optional(bytes.substr(0, size)) : std::nullopt;
}

void Channel::hang_up() const { shutdown(descriptor_, SHUT_WR); }

Process::Process(const std::function<void(const Channel&)>& body) {
  std::array<int, 2> ends{};
  const bool threaded = has_several_threads();
  std::fflush(nullptr);
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0 || (id_ = fork()) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a process");
  }
  close(ends[id_ == 0 ? 0 : 1]);
  if (id_ == 0) {
    lacks_parents_threads = lacks_parents_threads || threaded;
    run_child(body, ends[1]);
  }
  channel_.emplace(ends[0]);
}

Process::~Process() { kill(); }

void Process::kill() {
  if (id_ < 0) return;
  ::kill(id_, SIGKILL);
  waitpid(std::exchange(id_, -1), nullptr, 0);
}

void Process::pause() const {
  ::kill(id_, SIGSTOP);
  siginfo_t info{};
  waitid(P_PID, id_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

void Process::resume() const { ::kill(id_, SIGCONT); }

void Process::join() {
  channel_->hang_up();
  while (channel_->get_bytes()) {
  }
  int status = 0;
  waitpid(std::exchange(id_, -1), &status, 0);
  EXPECT_EQ(status, 0) << "a child process " << (WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "failed");
}

}  // namespace sennit::test
