// Which ranks keep the copies of each part. Every rank computes the same from the same list of addresses.
//
// With the ranks lined up by machine, the copies of a part lie at equal distances round that ring. So each rank keeps
// as many as it sends, each machine trades with a few others, and neighbouring machines, which tend to fail together,
// keep nothing for each other. If a machine is so large that two copies would meet on it, or if copies were lost, the
// least loaded rank of another machine takes one.
#pragma once

#include "job/checkpoint/copy.hpp"

namespace sennit::checkpoint {

/// For each part, the ranks that keep a copy. The lists lie in one array, since a large job has very many short ones.
struct Holders {
  std::size_t size() const { return starts.size() - 1; }
  std::span<const Rank> operator[](Part part) const {
    return std::span(ranks).subspan(starts[part], starts[part + 1] - starts[part]);
  }
  void push_back(std::span<const Rank> list) {
    ranks.insert(ranks.end(), list.begin(), list.end());
    starts.push_back(ranks.size());
  }

  std::vector<Rank> ranks;
  std::vector<std::uint32_t> starts{0};  ///< Where each part's list begins in `ranks`, and where the last one ends.
};

class Placement {
 public:
  /// Places `copies` copies of each part among these ranks. Those with one IP address count as one machine.
  /// The ranks that are `leaving`, in ascending order, get others' copies of a new version only if too few stay.
  Placement(std::span<const Address> ranks, int copies, std::vector<int> leaving = {});

  std::uint32_t size() const { return static_cast<std::uint32_t>(machine_of_.size()); }
  int machines() const { return machines_; }
  int copies() const { return copies_; }
  std::uint32_t machine_of(Rank rank) const { return machine_of_[rank]; }
  bool share_machine(Rank one, Rank other) const { return machine_of_[one] == machine_of_[other]; }
  Protection protection() const;
  const std::vector<int>& leaving() const { return leaving_; }
  bool some_outlast_leavers() const { return !leaving_.empty() && leaving_.size() < size(); }

  /// For each part of a new version, the ranks that are to keep a copy, starting with the part's own rank.
  Holders holders() const;
  /// Appends ranks to the lists until every part has the `protection`, with and without the leavers.
  void replenish(Holders& holders) const;

 private:
  /// The placement among the ranks that stay, and their numbers in this one.
  std::pair<Placement, std::vector<Rank>> without_leavers() const;
  Holders holders_that_stay() const;
  void replenish_those_that_stay(Holders& holders) const;
  std::size_t machines_among(std::span<const Rank> holders) const;
  /// Whether one more copy, at this rank, would bring the part closer to the `protection`.
  bool helps(std::span<const Rank> holders, bool needs_machine, Rank rank) const;

  /// For each rank, the number of its machine. Machines are numbered in the order of their lowest ranks.
  std::vector<std::uint32_t> machine_of_;
  int machines_ = 0;
  int copies_;
  std::vector<int> leaving_;
};

}  // namespace sennit::checkpoint
