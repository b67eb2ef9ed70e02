#include "job/bootstrap/rank_tree.hpp"

#include <map>

namespace sennit::bootstrap {

RankTree::RankTree(std::span<const RankAddress> rank_addresses)
    : parents_(rank_addresses.size(), kNone), first_children_(parents_), next_siblings_(parents_) {
  std::map<decltype(Address::ip), std::vector<Rank>> machines;
  std::vector<Rank> leaders;
  for (Rank rank = 0; rank < rank_addresses.size(); ++rank) {
    std::vector<Rank>& machine = machines[rank_addresses[rank].address.ip];
    if (machine.empty()) leaders.push_back(rank);
    machine.push_back(rank);
  }
  for (const auto& [ip, ranks] : machines) link(ranks);
  link(leaders);
}

void RankTree::link(std::span<const Rank> heap) {
  for (std::size_t i = heap.size(); i-- > 1;) {
    const Rank parent = parents_[heap[i]] = heap[(i - 1) / kFanOut];
    next_siblings_[heap[i]] = first_children_[parent];
    first_children_[parent] = heap[i];
  }
}

std::vector<Rank> RankTree::children(Rank rank) const {
  std::vector<Rank> children;
  for (Rank child = first_children_[rank]; child != kNone; child = next_siblings_[child]) children.push_back(child);
  return children;
}

}  // namespace sennit::bootstrap
