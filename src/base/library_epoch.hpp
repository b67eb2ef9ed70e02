#pragma once

#include <cstdint>

namespace sennit {

/// The epoch of the endpoints through which jobs are joined and watched. No job ever gets that far, so these endpoints
/// and those of applications are silent to each other, whoever has which port. Like epoch 0, it follows no other.
inline constexpr std::uint32_t kLibraryEpoch = UINT32_MAX;
/// The epoch in which an application's endpoint holds its port, and is silent to all, until its rank is in a job. Any
/// epoch may follow it.
inline constexpr std::uint32_t kWaitingEpoch = kLibraryEpoch - 1;

}  // namespace sennit
