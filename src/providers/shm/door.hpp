#pragma once

#include <cstdint>
#include <functional>

#include "sennit/address.hpp"

namespace sennit::shm {

/// What a handshake asks of its endpoint. See fabric/objects/admission.hpp.
struct Door {
  std::function<std::uint64_t()> seat = [] { return std::uint64_t{0}; };
  /// Returns whether the process with this incarnation and seat counts as the peer at the address.
  std::function<bool(const Address&, std::uint64_t, std::uint64_t)> admits = [](const auto&...) { return true; };
};

}  // namespace sennit::shm
