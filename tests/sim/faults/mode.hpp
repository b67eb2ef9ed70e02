#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/random.hpp"
#include "sennit/settings.hpp"

namespace sennit::sim {

/// Whether a seed's run encrypts. All else that the seed decides is the same in every mode.
enum class Mode : std::uint8_t {
  drawn,  ///< The seed decides this too, and most seeds do not encrypt.
  plain,
  encrypted,
  mixed,  ///< Encrypted, and about one incarnation in three allows only AES-GCM.
};

/// In the order of `Mode`, as `sennit sim` takes them.
inline constexpr std::array<std::string_view, 4> kModeNames = {"drawn", "plain", "encrypted", "mixed"};

constexpr bool encrypts(Mode mode, bool as_drawn) { return mode == Mode::drawn ? as_drawn : mode != Mode::plain; }

/// The setting of the incarnation, or the node, that has this number. It takes nothing from the seed's draws.
inline CipherChoice cipher_of(Mode mode, std::uint64_t seed, std::uint64_t number) {
  return mode == Mode::mixed && mix(mix(seed) + number) % 3 == 0 ? CipherChoice::aes_gcm : CipherChoice::automatic;
}

}  // namespace sennit::sim
