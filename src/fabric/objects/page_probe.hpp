// Asks the kernel whether memory can be touched without a fault, so that a bad address in a sparse region becomes an
// error at the initiator and not a signal at the target. The library installs no signal handlers.
#pragma once

#include "sennit/buffers.hpp"

namespace sennit::fabric {

/// Whether every page of the range is mapped and may be read or, with `for_writing`, written. It changes no byte.
bool is_accessible(Bytes range, bool for_writing);

}  // namespace sennit::fabric
