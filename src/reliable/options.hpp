#pragma once

#include <cstdint>

#include "base/secret.hpp"
#include "sennit/settings.hpp"

namespace sennit::reliable {

struct Options {
  Settings settings;
  Secret job_key;
  /// Fresh for each life. The incarnation, the session ids and all jitter follow from it.
  Secret life;
  /// Where each session's stream starts counting. The simulator starts near the end, to see the wrap.
  std::uint64_t first_offset = 0;
};

}  // namespace sennit::reliable
