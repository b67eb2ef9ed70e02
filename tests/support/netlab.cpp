#include "support/netlab.hpp"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

ShellResult netlab(const std::string& name, const std::string& arguments) {
  return shell("NETLAB=" + name + " '" SENNIT_SOURCE_DIR "/bench/netlab' " + arguments);
}

}  // namespace

bool Netlab::possible() { return geteuid() == 0 && shell("unshare --net --mount true").status == 0; }

Netlab::Netlab(int hosts, const std::string& profile)
    : name_("test-" + std::to_string(getpid()) + "-" + std::to_string(std::random_device()())) {
  try {
    run("up " + std::to_string(hosts) + " " + profile);
  } catch (...) {
    netlab(name_, "down");
    throw;
  }
}

Netlab::~Netlab() { netlab(name_, "down"); }

std::string Netlab::run(const std::string& arguments) const {
  const ShellResult result = netlab(name_, arguments);
  if (result.status != 0) throw std::runtime_error("netlab " + arguments + " failed: " + result.output);
  return result.output;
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
