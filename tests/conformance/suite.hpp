// The conformance suite: what the public headers promise, between real processes. Every test runs over every network
// of suite.cpp. To put a provider of your own through it, add a row there.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "support/memory.hpp"
#include "support/netlab.hpp"
#include "support/team.hpp"

namespace sennit::test {

using namespace std::chrono_literals;

struct Network {
  std::string name;
  std::vector<std::string> providers;  ///< The ranks take these in turn.
  std::vector<std::pair<std::string, std::string>> settings{};
  std::optional<int> lab_loss_percent{};     ///< If set, each rank has a netlab host, and the switch drops this much.
  bool carries_gigabytes = false;            ///< In a test's time.
  std::vector<std::string> ciphers{"auto"};  ///< The ranks take these in turn.

  friend void PrintTo(const Network& network, std::ostream* out) { *out << network.name; }
};

/// Loopback's own MTU would put most messages in one packet.
inline const std::pair<std::string, std::string> kEthernet{"mtu", "1500"};
inline const std::pair<std::string, std::string> kEncrypted{"encrypt", "on"};

/// Adds the provider of examples/provider.
void add_outside_provider(Fabric& fabric);

/// One process of a test.
struct Rank : Node {
  Rank(const Team& members, const Settings& settings);

  /// In a test of two.
  Peer other() const { return Peer(1 - id); }
  void barrier() const {
    order_threads();
    team_.barrier();
    order_threads();
  }
  /// Every rank calls this, and gets what each gave.
  template <class T>
  std::vector<T> all_gather(const T& mine) const {
    order_threads();
    std::vector<T> all = team_.all_gather(mine);
    order_threads();
    return all;
  }
  /// Every rank calls this, and gets what `root` gave.
  template <class T>
  T from(int root, const T& mine) const {
    return all_gather(mine)[root];
  }
  /// Whether the queue stays empty for long enough that a wrong completion would have come.
  bool stays_quiet() { return !queue.next(50ms); }

  const int id;

 private:
  /// Takes the domain's lock, since the thread sanitizer cannot see that an exchange with other processes orders this
  /// thread and the progress thread.
  void order_threads() const { endpoint.statistics(); }

  const Team& team_;
};

class Conformance : public testing::TestWithParam<Network> {
 protected:
  using Body = std::function<void(Rank&)>;

  void SetUp() override;
  /// Runs `body` in so many processes. `Peer(r)` is rank r, and no endpoint closes until all bodies have returned.
  void run(int ranks, const Body& body);
  /// Runs two ranks with a body each.
  void run(const Body& first, const Body& second);

  Settings settings;           ///< A test may change them before `run`.
  bool sends_garbage = false;  ///< Otherwise no encrypted packet may fail its check.
};

/// Sizes on both sides of every place where a packet, a ring's slot or a protocol is likely to end.
std::vector<std::size_t> awkward_sizes();

}  // namespace sennit::test
