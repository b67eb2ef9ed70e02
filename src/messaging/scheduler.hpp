// Decides which of a peer's records goes next. Notices and offers go first. The rest are in lanes that take turns, so
// that accesses and pulled data never wait behind a flood of messages, nor small things behind a huge transfer.
#pragma once

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {

Backlog backlog_of(const Link& link);
bool schedule_record(Mechanisms& mechanisms, Link& link, std::size_t room, OutRecord& record);

}  // namespace sennit::messaging
