#pragma once

#include <cstdint>

namespace sennit::membership {

/// How a job has ended. Its members agree on that as on any other change, and tell its spares.
enum class Ending : std::uint8_t {
  finished,    ///< Its work is done.
  suspended,   ///< All members have left on notice, and a later job can go on from what they had saved.
  unsaved,     ///< All members have left on notice, and some had a checkpoint only in memory.
  lacks_team,  ///< All members have called `finish`, but a berth with work of its own has no team.
};

constexpr bool is_valid(Ending ending) { return ending <= Ending::lacks_team; }

}  // namespace sennit::membership
