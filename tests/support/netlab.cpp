#include "support/netlab.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <system_error>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

std::string output_of(const std::string& script) {
  const ShellResult result = shell(script);
  if (result.status != 0) throw std::runtime_error("this needs root, and failed: " + script + "\n" + result.output);
  return result.output;
}

void enter_namespace(const std::string& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = setns(descriptor, 0) == 0 ? 0 : errno;
  close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), file);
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

bool Netlab::possible() { return geteuid() == 0 && shell("unshare --net --mount true").status == 0; }

Netlab::Netlab(int hosts, const std::string& profile, int rails)
    : name_("test-" + std::to_string(getpid()) + "-" + std::to_string(std::random_device()())), hosts_(hosts) {
  try {
    output_of(preamble() + "RAILS=" + std::to_string(rails) + " \"$lab\" up " + std::to_string(hosts) + " " + profile);
  } catch (...) {
    shell(preamble() + "\"$lab\" down");
    throw;
  }
}

Netlab::~Netlab() { shell(preamble() + "\"$lab\" down"); }

std::string Netlab::ip_of(int host) {
  return "10.201." + std::to_string(host / 250) + "." + std::to_string(host % 250 + 1);
}

std::string Netlab::run(const std::string& arguments) const { return output_of(preamble() + "\"$lab\" " + arguments); }

void Netlab::on_switch(const std::string& command) const {
  output_of("nsenter --net=/run/netns/" + name_ + "-switch " + command);
}

void Netlab::on_host(int host, const std::string& command) const {
  output_of("nsenter --net --target " + holder_of(host) + " " + command);
}

pid_t Netlab::start(int host, const std::filesystem::path& folder, const std::vector<std::string>& command) const {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  // A process tree is entered by the children of the thread that asks.
  const std::string holder = holder_of(host);
  enter_namespace("/proc/" + holder + "/ns/pid");
  const int host_handle = static_cast<int>(syscall(SYS_pidfd_open, std::stoi(holder), 0));
  const pid_t child = fork();
  if (child == 0) become(host_handle, folder.c_str(), words.data());
  close(host_handle);
  enter_namespace("/proc/self/ns/pid");
  if (child < 0) throw std::runtime_error("cannot start a worker");
  return child;
}

void Netlab::enter_switch() const { enter_namespace("/run/netns/" + name_ + "-switch"); }

void Netlab::enter(int host) const { enter_namespace("/proc/" + holder_of(host) + "/ns/net"); }

std::string Netlab::preamble() const {
  return "export NETLAB=" + name_ +
         " DELAY_LINE='" SENNIT_BUILD_DIR "/bin/delay-line' lab='" SENNIT_SOURCE_DIR "/bench/netlab'\n";
}

std::string Netlab::holder_of(int host) const {
  std::string holder;
  std::ifstream("/run/netlab/" + name_ + "/h" + std::to_string(host) + ".pid") >> holder;
  return holder;
}

}  // namespace sennit::test
