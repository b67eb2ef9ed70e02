// The exchange that is part of every call: one message up each edge of a fixed tree, and one back down.
//
// The tree (exchange_role.hpp) depends on the group alone and never on the call. So ranks that disagree about a call
// still meet here, where some edge finds that their signatures differ, and no rank finishes a call that another has not
// begun with the same signature. A rank posts all of its receives before it sends anything.
//
// A barrier is just this exchange. Small data travels inside it, combined or concatenated, so checking costs it no
// message. Large data moves beside it, on other lanes.
#pragma once

#include "job/collectives/call.hpp"
#include "sennit/limits.hpp"

namespace sennit::collectives {

/// The most bytes of data that travel inside the tree exchange. journal/collectives.md has the measurements.
inline constexpr std::size_t kSmallBytes = Limits::inject_bytes;

/// Combines every rank's `in`, and leaves the result in every rank's `out`, which may be the same memory.
Task exchange_combined(Call& call, const Reduction& reduction, ConstBytes in, Bytes out);

/// Gathers a block from every rank to every rank. `all` has one for each position of the hierarchy by machine, and each
/// rank fills in its own beforehand.
Task exchange_concatenated(Call& call, Blocks blocks, Bytes all);

inline Task exchange_signatures(Call& call) { return exchange_concatenated(call, {}, {}); }

}  // namespace sennit::collectives
