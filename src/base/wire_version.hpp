// The version of all that two processes say to each other: packets, records and the messages of joining.
#pragma once

#include <cstdint>

namespace sennit {

/// Processes of different wire versions refuse each other with `Errc::version_mismatch`. It is raised in the first
/// release after any such format has changed (docs/installing.md).
inline constexpr std::uint8_t kWireVersion = 7;

}  // namespace sennit
