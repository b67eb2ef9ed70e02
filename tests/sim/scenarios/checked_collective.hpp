// One rank's arrays for a collective, with contents from which the right answer follows by plain arithmetic. It knows
// nothing of the library's algorithms, and serves the simulator and the tests between real processes alike.
#pragma once

#include <string>
#include <vector>

#include "sennit/collective.hpp"

namespace sennit::sim {

/// The same on every rank.
struct CollectivePlan {
  Collective::Kind kind = Collective::Kind::barrier;
  /// Of the whole array in a broadcast, reduce or all-reduce, and else of one block. Reductions round it down to 8.
  std::size_t bytes = 0;
  int root = 0;
  bool uneven = false;    ///< Blocks have up to twice that size, and a quarter of them are empty.
  bool in_place = false;  ///< Wherever the collective allows it.
  bool ordered = false;   ///< A reduction is by an operation that is not commutative, and else by sum.
  std::uint64_t seed = 0;

  /// Draws everything but the kind and the size.
  static CollectivePlan draw(Collective::Kind kind, std::size_t bytes, int ranks, std::uint64_t seed);
  std::string describe() const;
};

class CheckedCollective {
 public:
  CheckedCollective(const CollectivePlan& plan, int rank, int ranks);
  CheckedCollective(CheckedCollective&&) = default;

  const Collective& collective() const { return collective_; }
  /// After the call: whether every byte of the output is right, and the input as it was.
  bool right() const;

 private:
  std::size_t block_bytes(int from, int to = 0) const;
  std::size_t element_bytes() const;
  bool reduces() const;
  /// What this rank puts in, and what it should get out.
  std::vector<std::byte> input() const;
  std::vector<std::byte> output() const;
  void append_block(std::vector<std::byte>& array, int from, int to, std::size_t bytes) const;
  /// The reduction of the ranks from `first` up to `last`, for the given bytes of the array.
  std::vector<std::byte> reduced(int first, int last, std::size_t offset, std::size_t bytes) const;
  std::size_t bytes_before(int block) const;

  CollectivePlan plan_;
  int rank_, ranks_;
  std::vector<std::byte> in_, out_;
  std::vector<std::size_t> counts_, receive_counts_;
  Collective collective_;
};

}  // namespace sennit::sim
