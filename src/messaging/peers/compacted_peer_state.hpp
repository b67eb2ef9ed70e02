#pragma once

#include <cstdint>
#include <memory>

#include "messaging/peers/peer_state.hpp"

namespace sennit::messaging {

/// A peer state stored in little space. In a large job most peers only wait with a receive, a send or an unexpected
/// message, so that only a few of their peer state's words are not zero. Only those are kept. Nothing points at a peer
/// state, so it may move.
class CompactedPeerState {
 public:
  CompactedPeerState() = default;
  /// Stores the peer state's words that are not zero. It may throw `std::bad_alloc`.
  explicit CompactedPeerState(const PeerState& peer_state);

  explicit operator bool() const { return words_ != nullptr; }
  /// Returns the peer state that was stored, without its `peer`, `id` and `lent`.
  PeerState expand() const;

 private:
  /// A bit mask that says which words of the peer state are not zero, followed by those words.
  std::unique_ptr<std::uint64_t[]> words_;
};

}  // namespace sennit::messaging
