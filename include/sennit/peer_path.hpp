#pragma once

#include <cstdint>
#include <string>

#include "sennit/address.hpp"
#include "sennit/export.hpp"

namespace sennit {

/// The way that packets take to a peer on another machine. docs/paths.md says when it changes.
struct SENNIT_API PeerPath {
  enum class Kind : std::uint8_t {
    direct,         ///< From our address to the peer's, as on a healthy network.
    other_flow,     ///< Between the same two adapters, but one side sends from another port.
    other_adapter,  ///< By another of our adapters, or of the peer's.
    detour,         ///< By way of another machine of the job.
  };

  Kind kind = Kind::direct;
  Address next_hop{};  ///< The address that packets are sent to: the peer's adapter, or the relay.

  /// The path, and why it is taken, in words.
  std::string describe() const;
};

}  // namespace sennit
