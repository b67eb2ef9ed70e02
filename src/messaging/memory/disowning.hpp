// Lets go of the application's buffers when an exit has taken them away, and keeps as many sessions as it can, since
// they may have last injects and delivery ACKs to carry.
//
// - A receive that has not matched is canceled.
// - What is on its way into a buffer, for a receive, read or atomic, goes into a substitute, and the operation fails.
// - A send keeps its place, so that no later message arrives instead. What has not left of it is withdrawn, which fails
//   the receive that it matches.
//   So do bytes that the transport has borrowed, and that the receiver turns out to lack.
// - A write is withdrawn in the same way. What is ordered after it may say that its data is there, and so fails too:
//   the target refuses later writes and atomics, and a fence ends the session once all else has been delivered.
#pragma once

#include <memory>
#include <vector>

#include "base/memory_range.hpp"
#include "messaging/matching/receives.hpp"
#include "messaging/transfer/requests.hpp"

namespace sennit::messaging {

class Disowning {
 public:
  Disowning(PeerStates& peer_states, BufferPool& buffers, Requests& requests, Receives& receives)
      : peer_states_(peer_states), buffers_(buffers), requests_(requests), receives_(receives) {}

  void disown(AddressRange gone);
  /// Disowns the requests that an earlier `disown` has spared.
  void disown_doubted();
  /// See `Messenger::uses_callers_memory`.
  bool anything_left(bool only_with_named_peers) const;

 private:
  void disown(Receive& receive);
  void disown(Request& request);
  std::byte* substitute(std::size_t size_bytes);
  void redirect(Buffer& buffer);

  PeerStates& peer_states_;
  BufferPool& buffers_;
  Requests& requests_;
  Receives& receives_;
  std::vector<std::unique_ptr<std::byte[]>> substitutes_;
};

}  // namespace sennit::messaging
