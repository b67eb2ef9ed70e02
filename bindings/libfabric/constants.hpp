// Values that clients pass, but that some of the headers from 1.17 on lack, or warn of. One build serves all versions.
#pragma once

#include <cstdint>

namespace sennit::plugin {

inline constexpr int kBasicRegistration = 1 << 0;                       ///< FI_MR_BASIC
inline constexpr int kScalableRegistration = 1 << 1;                    ///< FI_MR_SCALABLE
inline constexpr std::uint64_t kAsynchronousRegistration = 1ULL << 59;  ///< FI_REG_MR
inline constexpr std::uint64_t kDmaBufferRegistration = 1ULL << 40;     ///< FI_MR_DMABUF
inline constexpr std::uint32_t kAnyIpFormat = 17;                       ///< FI_SOCKADDR_IP

}  // namespace sennit::plugin
