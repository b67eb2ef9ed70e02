#pragma once

#include <gtest/gtest.h>

#include <string>

namespace sennit::test {

/// Runs the command that follows on a lab's host whose default route leads to no other.
inline const std::string kTwoNetworks = SENNIT_SOURCE_DIR "/tests/support/two-networks ";

/// A lab of bench/netlab under a name of its own, for as long as this object exists.
class Netlab {
 public:
  /// Whether this process may make network namespaces. Being root in a container is not always enough.
  static bool possible();

  explicit Netlab(int hosts, const std::string& profile = "clean");
  Netlab(const Netlab&) = delete;
  Netlab& operator=(const Netlab&) = delete;
  ~Netlab();

  /// Runs `netlab <arguments>` on this lab, such as "loss 30" or "cut 1", and returns its output. Throws if it fails.
  std::string run(const std::string& arguments) const;
  /// Moves the calling process, which should be a child, into a host's network.
  void enter(int host) const;
  /// The first line of a script in which `$lab` is the netlab command for this lab.
  std::string preamble() const;

 private:
  std::string name_;
};

}  // namespace sennit::test

#define SENNIT_SKIP_WITHOUT_NETLAB() \
  if (!::sennit::test::Netlab::possible()) GTEST_SKIP() << "needs root, to make network namespaces"
