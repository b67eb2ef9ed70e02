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
    Lane lane = kExchangeLane;  ///< `kGatewayLane` if the rank is a gateway on this machine.
  };

  ExchangeRole(const Hierarchy& tree, Rank rank);

  /// All ranks that this one talks to.
  std::vector<Rank> neighbours() const;

  NodeId top;                  ///< The highest node for which the rank collects.
  std::optional<Rank> parent;  ///< For a gateway, the representative that it serves.
  std::vector<Edge> children;  ///< The highest first.
  /// If `top` exchanges directly: the root's other children, in order. `top` itself would come at `own_index`.
  std::vector<Edge> siblings;
  std::size_t own_index = 0;
  /// Those of `siblings` that are sent this rank's share. A gateway to several needs it only once.
  std::vector<Edge> outlets;
  /// If the rank is a gateway: the subtrees that it serves, each with that subtree's gateway.
  std::vector<Edge> served;
};

}  // namespace sennit::collectives
