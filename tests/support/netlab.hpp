#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "support/skip.hpp"

namespace sennit::test {

/// Runs the command that follows on a lab's host whose default route leads to no other.
inline const std::string kTwoNetworks = SENNIT_SOURCE_DIR "/tests/support/two-networks ";

/// A lab of bench/netlab under a name of its own, for as long as this object exists.
class Netlab {
 public:
  /// Whether this process may make network namespaces. Being root in a container is not always enough.
  static bool possible();

  explicit Netlab(int hosts, const std::string& profile = "clean", int rails = 1);
  Netlab(const Netlab&) = delete;
  Netlab& operator=(const Netlab&) = delete;
  ~Netlab();

  static std::string ip_of(int host);
  int hosts() const { return hosts_; }

  /// Runs `netlab <arguments>` on this lab, such as "loss 30" or "cut 1", and returns its output. Throws if it fails.
  std::string run(const std::string& arguments) const;
  /// Runs a shell command in the switch's network. Throws if it fails.
  void on_switch(const std::string& command) const;
  /// The same in a host's network.
  void on_host(int host, const std::string& command) const;
  /// Starts a command on a host as our own child, so that signals reach it directly. It works in the folder, even if
  /// the host cannot name that, and its output goes to `workers.log` there.
  pid_t start(int host, const std::filesystem::path& folder, const std::vector<std::string>& command) const;
  /// Moves the calling thread into the switch's network.
  void enter_switch() const;
  /// Moves the calling process, which should be a child, into a host's network.
  void enter(int host) const;
  /// The first line of a script in which `$lab` is the netlab command for this lab.
  std::string preamble() const;

 private:
  /// The process that holds a host's namespaces.
  std::string holder_of(int host) const;

  std::string name_;
  int hosts_;
};

}  // namespace sennit::test

#define SENNIT_SKIP_WITHOUT_NETLAB() \
  SENNIT_SKIP_WITHOUT(::sennit::test::Netlab::possible(), "root, to make network namespaces")
