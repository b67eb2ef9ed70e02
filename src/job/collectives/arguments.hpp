#pragma once

#include "job/collectives/blocks.hpp"
#include "job/collectives/signature.hpp"
#include "sennit/buffers.hpp"

namespace sennit::collectives {

/// One rank's arguments to a collective, checked and measured in bytes. It keeps nothing of the caller's but the data.
struct Arguments {
  Arguments() = default;
  /// Throws `Error` with `invalid_argument` or `unsupported`, and a text that says what is wrong.
  Arguments(const Collective& call, Rank rank, std::uint32_t group_size);

  Collective::Kind kind = Collective::Kind::barrier;
  ConstBytes in;
  Bytes out;
  ElementType element;
  Reduction reduction;
  Rank root = 0;
  /// The blocks of whichever array has one for each rank. For an all-to-all, those of `in`.
  Blocks blocks;
  Blocks receive_blocks;        ///< For an all-to-all, those of `out`.
  std::vector<Outgoing> sends;  ///< For an exchange. Empty messages are left out of both lists.
  std::vector<Incoming> receives;
  Signature signature;
};

}  // namespace sennit::collectives
