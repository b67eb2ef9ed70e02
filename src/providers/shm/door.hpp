#pragma once

#include <cstdint>
#include <functional>

#include "base/credentials.hpp"
#include "sennit/address.hpp"

namespace sennit::shm {

/// What a handshake asks of its endpoint. See fabric/objects/admission.hpp.
struct Door {
  std::function<std::uint64_t()> seat = [] { return std::uint64_t{0}; };
  /// Returns whether the process with these credentials counts as the peer at the address.
  std::function<bool(const Address&, const Credentials&)> admits = [](const auto&...) { return true; };
  std::function<EndpointAge()> age = [] { return EndpointAge{}; };
};

}  // namespace sennit::shm
