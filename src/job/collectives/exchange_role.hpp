// A rank's place in the tree exchange (algorithms/tree_exchange.hpp), which is fixed for the lifetime of a group.
//
// The tree is the hierarchy with each node represented by its first rank. If the root has few children, it is left out,
// and their representatives exchange directly with each other, which saves a hop. A packet costs its sender far more
// than a message through shared memory does, so a representative does not send to all other machines itself: the ranks
// beside it serve as gateways, one for each of those machines, and send at the same time.
#pragma once

#include "job/collectives/hierarchy.hpp"

namespace sennit::collectives {

struct ExchangeRole {
  /// The rank to talk to about a subtree.
  struct Edge {
    NodeId node;
    Rank rank;
    /// The lane of the messages on this edge: `kGatewayLane` if the rank is a gateway on this machine.
    Lane lane = kExchangeLane;
  };

  ExchangeRole(const Hierarchy& tree, Rank rank);

  /// All ranks that this one talks to.
  std::vector<Rank> neighbours() const;

  NodeId top;  ///< The highest node of the tree for which this rank collects.
  /// The rank that this one reports to, if any. For a gateway, that is the representative which it serves.
  std::optional<Rank> parent;
  std::vector<Edge> children;  ///< The subtrees that report to this rank, the highest first.
  /// If `top` is a child of the root and exchanges directly with the others, those others in order. `top` itself would
  /// come at `own_index`.
  std::vector<Edge> siblings;
  std::size_t own_index = 0;
  /// Those of `siblings` that are sent this rank's share. A gateway to several needs it only once.
  std::vector<Edge> outlets;
  /// If the rank is a gateway: the subtrees that it serves, each with that subtree's gateway.
  std::vector<Edge> served;
};

}  // namespace sennit::collectives
