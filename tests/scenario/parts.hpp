// What the programs of scenarios share. They see only the public headers.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <deque>
#include <fstream>
#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

namespace scenario {

using namespace sennit;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Node {
  explicit Node(const Settings& settings = Settings::from_environment(), const EndpointOptions& options = {})
      : fabric(settings), endpoint(domain, peers, queue, options) {}

  Fabric fabric;
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint;
};

/// Each loopback address counts as a machine of its own.
inline Settings on_machine(int machine, const char* providers = nullptr) {
  Settings settings = Settings::from_environment();
  settings.interface = "127.0.0." + std::to_string(1 + machine);
  if (providers != nullptr) settings.providers = providers;
  return settings;
}

inline Node udp_node(const char* address) {
  return Node(Settings{.providers = "udp", .key = "a-key-for-this-trial"}, {.address = Address::parse(address)});
}

/// The rank that the launcher has given this process, which need not have joined yet.
inline int given_rank() {
  const char* rank = std::getenv("SENNIT_JOB_RANK");
  return std::atoi(rank != nullptr ? rank : std::getenv("RANK"));
}

/// A new object, which the children that are forked later share with this process.
template <class T>
T* shared_with_children() {
  return new (mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) T{};
}

inline double seconds_since(Clock::time_point start) { return to_seconds(Clock::now() - start); }

/// Ends the process without destructors or exit handlers.
[[noreturn]] inline void flush_and_exit(int status) {
  std::fflush(stdout);
  _exit(status);
}

/// Prints a line for `all_right`, of functions.sh.
inline void verdict(bool right, const char* what) { std::printf("%s: %s\n", right ? "right" : "WRONG", what); }

inline void nft(const std::string& rules) {
  if (std::system(("nft '" + rules + "'").c_str()) != 0) flush_and_exit(2);
}

inline void allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

/// Does a surviving job's work and finishes it. After each failure it recovers, and calls `work` again.
void work_and_finish(Job& job, const auto& work) {
  while (true) {
    try {
      work();
      job.finish();
      return;
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
}

}  // namespace scenario
