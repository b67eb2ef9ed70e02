// A process with something to lose: an open session, a receive that takes anything, and a region whose key anyone can
// guess. Every attack in this folder runs in a process of its own, against one of these.
#pragma once

#include <gtest/gtest.h>

#include "support/memory.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {

class Victim {
 public:
  static constexpr RemoteAddress kGuessable{RegionKey{0}};
  static constexpr RemoteAddress kForPeers{RegionKey{1}};

  /// What the attack has changed.
  struct Harm {
    std::size_t messages = 0, sessions_opened = 0, sessions_failed = 0;
    bool memory_touched = false;
    std::ptrdiff_t heap_growth = 0, descriptor_growth = 0;
    Statistics statistics;
  };

  explicit Victim(const Settings& settings, const EndpointOptions& options = {});

  const Address& address() const { return address_; }
  pid_t id() const { return process_.id(); }
  /// Waits until the victim has read all that was sent to it, and fails the test unless its honest peer is still
  /// served.
  Harm examine();
  /// The same, and expects no harm at all.
  Statistics expect_unharmed();

 private:
  Process process_, honest_peer_;
  Address address_;
};

}  // namespace sennit::test
