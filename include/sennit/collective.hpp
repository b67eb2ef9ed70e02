#pragma once

#include <span>

#include "sennit/values.hpp"

namespace sennit {

/// For each rank of a group, how many elements its block has. Blocks lie end to end, in rank order. Empty means that
/// all blocks are the same size. The list is copied by the call.
using Counts = std::span<const std::size_t>;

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
  };

  Kind kind = Kind::barrier;
  ConstValues in{};
  Values out{};  ///< A broadcast has only this.
  Reduction reduction{};
  int root = 0;
  Counts counts{};          ///< For an all-to-all, those of `in`.
  Counts receive_counts{};  ///< For an all-to-all, those of `out`.
};

}  // namespace sennit
