// Lets go of the application's buffers when an exit has taken them away, and keeps as many sessions as it can, since
// they may have last injects and delivery ACKs to carry.
//
// - A receive that has not matched is canceled.
// - What is on its way into a buffer, for a receive, read or atomic, goes into a substitute, and the operation fails.
// - A send or write that has left whole goes on. Its session ends only if its bytes are needed again.
// - One that has not left ends its session at once. Later messages must not arrive in its place.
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

 private:
  void disown(Receive& receive);
  void disown_source(Request& request);
  std::byte* substitute(std::size_t size_bytes);
  void redirect(Buffer& buffer);

  PeerStates& peer_states_;
  BufferPool& buffers_;
  Requests& requests_;
  Receives& receives_;
  std::vector<std::unique_ptr<std::byte[]>> substitutes_;
};

}  // namespace sennit::messaging
