// What the tests of real faults share. They run with the default timeouts, and so take their time, mostly asleep.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>

#include "support/memory.hpp"
#include "support/netlab.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

inline constexpr Duration kPromisedBound = 10s;
/// The one peer of each process.
inline constexpr Peer kOther{0};

/// How a process is reached.
struct Card {
  Address address;
  RemoteAddress memory;
};

/// In a child: gives the node's card to the test, and takes the peer's. Returns the peer's memory.
inline RemoteAddress meet(const Channel& test, Node& node, RemoteAddress memory = {}) {
  test.put(Card{node.endpoint.address(), memory});
  const auto card = test.get<Card>();
  node.peers.insert(card.address);
  return card.memory;
}

/// The test's side of `meet`. Returns both cards.
inline std::pair<Card, Card> introduce(const Process& first, const Process& second) {
  const std::pair cards{first.channel().get<Card>(), second.channel().get<Card>()};
  first.channel().put(cards.second);
  second.channel().put(cards.first);
  return cards;
}

}  // namespace sennit::test
