#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sennit::sim {

/// Whether a seed's run encrypts. All else that the seed decides is the same in every mode.
enum class Mode : std::uint8_t {
  drawn,  ///< The seed decides this too, and most seeds do not encrypt.
  plain,
  encrypted,
};

/// In the order of `Mode`, as `sennit sim` takes them.
inline constexpr std::array<std::string_view, 3> kModeNames = {"drawn", "plain", "encrypted"};

constexpr bool encrypts(Mode mode, bool as_drawn) { return mode == Mode::drawn ? as_drawn : mode == Mode::encrypted; }

}  // namespace sennit::sim
