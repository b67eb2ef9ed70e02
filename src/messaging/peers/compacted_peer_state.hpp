#pragma once

#include <cstdint>
#include <memory>

#include "messaging/peers/peer_state.hpp"

namespace sennit::messaging {

/// A peer state put away in little space. In a large job most peers only wait with a receive, a send or an unexpected
/// message, so that a few of their peer state's words are not zero. Only those are kept. Nothing points at a peer
/// state, so it may move.
class CompactedPeerState {
 public:
  CompactedPeerState() = default;
  /// May throw `std::bad_alloc`.
  explicit CompactedPeerState(const PeerState& peer_state);

  explicit operator bool() const { return words_ != nullptr; }
  /// All but its identity: `peer`, `id` and `lent`.
  PeerState expand() const;

 private:
  std::unique_ptr<std::uint64_t[]> words_;  ///< A mask of the words that are kept, and then those.
};

}  // namespace sennit::messaging
