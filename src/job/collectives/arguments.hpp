#pragma once

#include "job/collectives/blocks.hpp"
#include "job/collectives/signature.hpp"
#include "sennit/buffers.hpp"

namespace sennit::collectives {

/// One rank's arguments to a collective, checked and measured in bytes. It keeps nothing of the caller's but the data.
struct Arguments {
  Arguments() = default;
  /// Checks the call's arguments. Throws `Error` with `invalid_argument` or `unsupported`, and a text that says what is
  /// wrong.
  Arguments(const Collective& call, Rank rank, std::uint32_t group_size);

  /// Whether each rank gives sizes of its own, which the signature cannot compare.
  bool has_own_counts() const {
    return kind == Collective::Kind::exchange || (kind == Collective::Kind::all_to_all && !blocks.is_even());
  }

  Collective::Kind kind = Collective::Kind::barrier;
  ConstBytes in;
  Bytes out;
  ElementType element;
  Reduction reduction;
  Rank root = 0;
  /// How the array that has a block for each rank is divided. For an all-to-all, that is `in`.
  Blocks blocks;
  Blocks receive_blocks;  ///< For an all-to-all, how `out` is divided into a block from each rank.
  /// For an exchange, the messages to send. Empty messages are left out of this list and of `receives`.
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  Signature signature;
};

}  // namespace sennit::collectives
