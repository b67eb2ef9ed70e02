// What travels with an operation in `SendOptions::label`, so that the plug-in keeps no record of its own for it.
#pragma once

#include <rdma/fabric.h>

#include <cstdint>

namespace sennit::plugin::label {

/// The completion's flags that are known at the post. They are all among libfabric's low bits.
inline constexpr std::uint32_t kFlags =
    FI_MSG | FI_TAGGED | FI_RMA | FI_ATOMIC | FI_READ | FI_WRITE | FI_SEND | FI_RECV;
/// Posted by one of the `fi_inject` calls, and so without a context.
inline constexpr std::uint32_t kInjected = 1;
/// A peek that reserves its message, or the receive that takes that.
inline constexpr std::uint32_t kClaiming = 1 << 7;
/// The bits from here up tell the endpoints of one queue apart.
inline constexpr int kEndpointShift = 12;

static_assert((kFlags & (kInjected | kClaiming)) == 0 && kFlags >> kEndpointShift == 0);

inline bool same_endpoint(std::uint32_t a, std::uint32_t b) { return (a ^ b) >> kEndpointShift == 0; }

}  // namespace sennit::plugin::label
