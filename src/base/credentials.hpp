#pragma once

#include <chrono>
#include <cstdint>

namespace sennit {

/// For how long an endpoint has had its address. It travels in four bytes, and is as exact as two clocks' rates agree.
using EndpointAge = std::chrono::duration<float>;

/// What an endpoint shows of itself in a signed handshake.
struct Credentials {
  std::uint64_t incarnation = 0;
  std::uint64_t seat = 0;  ///< See fabric/objects/admission.hpp.
  EndpointAge age{};
};

}  // namespace sennit
