// All-to-all, in two ways. Large blocks in a modest group go straight to their destinations. Otherwise blocks are
// forwarded in stages, in each of which a rank exchanges one bundle with each of a few partners:
//
// - Through gateways: a block moves within its machine to the rank that serves the destination's machine, crosses the
//   network once, and moves within that machine. Each pair of machines exchanges one bundle.
// - If the machines are too many or too large for that, in two stages of Bruck's algorithm with radix sqrt(N).
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// The most partners that a rank has in a direct all-to-all, or in a stage through gateways.
inline constexpr std::size_t kMostPartners = 256;

Task all_to_all_direct(Call& call);
Task all_to_all_forwarded(Call& call);
/// Runs the tree exchange for an all-to-all with uneven blocks, and fails the call unless every rank expects the sizes
/// that it is sent.
Task compare_all_to_all_counts(Call& call);
/// Each rank adds this hash to its `balance` for every message that it sends, and subtracts it for every one that it
/// expects. `require_balance` is a tree exchange that fails the call unless the balances add up to zero.
constexpr std::uint64_t hash_of_message(std::uint64_t from, std::uint64_t to, std::uint64_t size_bytes) {
  return mix(mix(from << 32 | to) + size_bytes);
}
Task require_balance(Call& call, std::uint64_t balance);

}  // namespace sennit::collectives
