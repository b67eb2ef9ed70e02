// Values that old clients still pass, but whose names draw a warning from the headers of libfabric 2.
#pragma once

#include <cstdint>

namespace sennit::plugin {

inline constexpr int kBasicRegistration = 1 << 0;                       ///< FI_MR_BASIC
inline constexpr int kScalableRegistration = 1 << 1;                    ///< FI_MR_SCALABLE
inline constexpr std::uint64_t kAsynchronousRegistration = 1ULL << 59;  ///< FI_REG_MR

}  // namespace sennit::plugin
