// Decides which of a peer's records goes next. Control messages go first, until they are a turn ahead; from then on
// they share the stream equally with the rest. Of that, candidates go first. All else is in lanes that take turns, so
// that RMA operations and rendezvous data never wait behind a flood of messages, nor small things behind a huge
// transfer.
#pragma once

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {

Backlog backlog_of(const PeerState& peer_state);
bool schedule_record(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room, OutRecord& record);

}  // namespace sennit::messaging
