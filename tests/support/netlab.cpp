#include "support/netlab.hpp"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "support/shell.hpp"

namespace sennit::test {

bool Netlab::possible() { return geteuid() == 0 && shell("unshare --net --mount true").status == 0; }

Netlab::Netlab(int hosts, const std::string& profile)
    : name_("test-" + std::to_string(getpid()) + "-" + std::to_string(std::random_device()())) {
  try {
    run("up " + std::to_string(hosts) + " " + profile);
  } catch (...) {
    shell(preamble() + "\"$lab\" down");
    throw;
  }
}

Netlab::~Netlab() { shell(preamble() + "\"$lab\" down"); }

std::string Netlab::run(const std::string& arguments) const {
  const ShellResult result = shell(preamble() + "\"$lab\" " + arguments);
  if (result.status != 0) throw std::runtime_error("netlab " + arguments + " failed: " + result.output);
  return result.output;
}

std::string Netlab::preamble() const {
  return "export NETLAB=" + name_ + " lab='" SENNIT_SOURCE_DIR "/bench/netlab'\n";
}

void Netlab::enter(int host) const {
  std::string holder;
  std::ifstream("/run/netlab/" + name_ + "/h" + std::to_string(host) + ".pid") >> holder;
  const int network = open(("/proc/" + holder + "/ns/net").c_str(), O_RDONLY | O_CLOEXEC);
  const bool entered = setns(network, CLONE_NEWNET) == 0;
  close(network);
  if (!entered) throw std::runtime_error("cannot enter host " + std::to_string(host) + " of " + name_);
}

}  // namespace sennit::test
