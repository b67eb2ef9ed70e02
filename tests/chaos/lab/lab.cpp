#include "chaos/lab/lab.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

namespace sennit::chaos {
namespace {

void run(const std::string& command) {
  if (std::system(command.c_str()) != 0) throw std::runtime_error("this needs root, and failed: " + command);
}

void enter(const std::string& namespace_file) {
  const int descriptor = open(namespace_file.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = setns(descriptor, 0) == 0 ? 0 : errno;
  close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), namespace_file);
}

[[noreturn]] void become(int host_handle, const char* folder, char* const* words) {
  const int here = open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int log = openat(here, "workers.log", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (setns(host_handle, CLONE_NEWNET | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWNS) == 0 && fchdir(here) == 0 &&
      dup2(log, STDOUT_FILENO) >= 0 && dup2(log, STDERR_FILENO) >= 0) {
    execvp(words[0], words);
  }
  _exit(127);
}

}  // namespace

Lab::Lab(std::string netlab, int hosts, int rails)
    : netlab_(netlab.empty() ? SENNIT_NETLAB : std::move(netlab)),
      name_(fmt::format("chaos{}", getpid())),
      hosts_(hosts) {
  run(fmt::format("export NETLAB={0} RAILS={3}; '{1}' up {2} wire || {{ '{1}' down; false; }}", name_, netlab_, hosts,
                  rails));
}

Lab::~Lab() {
  if (std::system(fmt::format("NETLAB={} '{}' down", name_, netlab_).c_str()) != 0) {
    fmt::print(stderr, "the lab {} may still be up\n", name_);
  }
}

std::string Lab::ip_of(int host) { return fmt::format("10.201.{}.{}", host / 250, host % 250 + 1); }

void Lab::on_switch(const std::string& command) const {
  run(fmt::format("nsenter --net=/run/netns/{}-switch {}", name_, command));
}

void Lab::on_host(int host, const std::string& command) const {
  run(fmt::format("nsenter --net --target $(cat /run/netlab/{}/h{}.pid) {}", name_, host, command));
}

void Lab::enter_switch() const { enter(fmt::format("/run/netns/{}-switch", name_)); }

pid_t Lab::start(int host, const std::filesystem::path& folder, const std::vector<std::string>& command) const {
  pid_t host_process = 0;
  std::ifstream(fmt::format("/run/netlab/{}/h{}.pid", name_, host)) >> host_process;
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  // A process tree is entered by the children of the thread that asks.
  enter(fmt::format("/proc/{}/ns/pid", host_process));
  const int host_handle = static_cast<int>(syscall(SYS_pidfd_open, host_process, 0));
  const pid_t child = fork();
  if (child == 0) become(host_handle, folder.c_str(), words.data());
  close(host_handle);
  enter("/proc/self/ns/pid");
  if (child < 0) throw std::runtime_error("cannot start a worker");
  return child;
}

}  // namespace sennit::chaos
