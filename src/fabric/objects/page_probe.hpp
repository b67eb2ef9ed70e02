// Asks the kernel whether memory can be touched without a fault, so that a bad address becomes an error at registration
// or, in a sparse region, at the initiator, and not a signal at the target. The library installs no signal handlers.
#pragma once

#include "sennit/buffers.hpp"

namespace sennit::fabric {

/// Whether every page of the range is mapped and may be read or, with `for_writing`, written. It changes no byte.
bool is_accessible(Bytes range, bool for_writing);

/// The same, judged by the protection of the range's mappings. Its cost does not grow with the range's size, and it
/// makes no memory resident but for a few pages.
bool is_mapped_for(Bytes range, bool for_writing);

}  // namespace sennit::fabric
