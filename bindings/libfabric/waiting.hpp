// What completion queues, counters and event queues share about blocking.
#pragma once

#include <rdma/fi_eq.h>

#include "bindings/libfabric/errors.hpp"
#include "sennit/time.hpp"

namespace sennit::plugin {

inline Duration to_timeout(int milliseconds) {
  return milliseconds < 0 ? kForever : std::chrono::milliseconds(milliseconds);
}

/// Every object can block and has a descriptor, whichever of these the client asked for.
inline void check_wait_object(fi_wait_obj kind) {
  require(kind == FI_WAIT_NONE || kind == FI_WAIT_UNSPEC || kind == FI_WAIT_FD || kind == FI_WAIT_YIELD, FI_ENOSYS,
          "the only wait object on offer is a descriptor: ask for FI_WAIT_FD or FI_WAIT_UNSPEC");
}

/// Answers `fi_control`'s questions about the wait object of something that has a `descriptor()`.
template <class Waitable>
int describe_wait_object(Waitable& waitable, int command, void* answer) {
  if (command == FI_GETWAIT) {
    *static_cast<int*>(answer) = waitable.descriptor();
  } else if (command == FI_GETWAITOBJ) {
    *static_cast<fi_wait_obj*>(answer) = FI_WAIT_FD;
  } else {
    return refuse_as_missing("this control command");
  }
  return 0;
}

}  // namespace sennit::plugin
