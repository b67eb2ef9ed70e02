// A few real processes, each with an endpoint and the others' addresses.
#pragma once

#include <functional>
#include <vector>

#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {

/// A member's line to the others. It passes through the test's own process, never through the library.
class Team {
 public:
  /// Runs `body` in so many processes, and joins them. When one ends, the others' collectives throw.
  static void run(int size, const std::function<void(const Team&)>& body);

  int rank() const { return rank_; }
  int size() const { return size_; }
  void barrier() const { all_gather(true); }

  template <class T>
  std::vector<T> all_gather(const T& mine) const {
    parent_.put(mine);
    std::vector<T> all;
    while (std::ssize(all) < size_) all.push_back(parent_.get<T>());
    return all;
  }

  /// Lists every member in the node's address vector, by rank.
  void introduce(Node& node) const {
    for (const Address& address : all_gather(node.endpoint.address())) node.peers.insert(address, Identity::kFirst);
  }

 private:
  Team(const Channel& parent, int rank, int size) : parent_(parent), rank_(rank), size_(size) {}

  const Channel& parent_;
  int rank_, size_;
};

}  // namespace sennit::test
