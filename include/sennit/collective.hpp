#pragma once

#include <span>

#include "sennit/buffers.hpp"
#include "sennit/values.hpp"

namespace sennit {

/// For each rank of a group, how many elements its block has. Blocks lie end to end, in rank order. Empty means that
/// all blocks are the same size. The list is copied by the call.
using Counts = std::span<const std::size_t>;

/// The messages of `Group::exchange`. `to` and `from` are other members of the group.
struct Outgoing {
  int to = 0;
  ConstBytes bytes;
};
struct Incoming {
  int from = 0;
  Bytes bytes;
};

/// One collective call as data, for `Group::run` and `Group::start`. The named methods of `Group` fill this in, and
/// say what each field means for each kind.
struct Collective {
  enum class Kind : std::uint8_t {
    barrier,
    broadcast,
    reduce,
    all_reduce,
    gather,
    scatter,
    all_gather,
    reduce_scatter,
    all_to_all,
    exchange,
  };

  Kind kind = Kind::barrier;
  ConstValues in{};
  Values out{};  ///< The array that receives the result. A broadcast has only this one, which the root sends from.
  Reduction reduction{};
  int root = 0;
  Counts counts{};  ///< The size of each rank's block in elements, if they differ. For an all-to-all, those of `in`.
  Counts receive_counts{};  ///< For an all-to-all, the size in elements of each rank's block of `out`, if they differ.
  /// The messages that an exchange sends. It has only this list and `receives`, which the call copies.
  std::span<const Outgoing> sends{};
  std::span<const Incoming> receives{};
};

}  // namespace sennit
