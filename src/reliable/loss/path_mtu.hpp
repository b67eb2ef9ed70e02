// Black-hole detection, after RFC 8899, section 4.3: a path may drop large packets without a word.
//
// If the peer keeps answering that the same bytes are missing, however often they are sent again, the session's packets
// shrink: to the path's MTU if the kernel knows it, else to 1,200 bytes and then to the least that a provider must
// carry. After half a minute they grow back. A path that does not carry even the least size fails the session, through
// the padded keepalives of session/keepalive.hpp.
#pragma once

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

/// Call whenever one of the session's timers is due.
void adjust_packet_size(SharedState& shared, ActiveSessions& active_sessions, ActiveSession& active, Time now);

}  // namespace sennit::reliable
