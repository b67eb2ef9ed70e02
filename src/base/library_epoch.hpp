#pragma once

#include <cstdint>

namespace sennit {

/// The epoch of the endpoints through which jobs are joined and watched. No job ever gets that far, so these endpoints
/// and those of applications are silent to each other, whoever has which port. Like epoch 0, it follows no other.
inline constexpr std::uint32_t kLibraryEpoch = UINT32_MAX;

}  // namespace sennit
