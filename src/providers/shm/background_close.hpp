// Closing a descriptor whose close another process may be able to block.
//
// Whoever can send to a unix socket can attach descriptors, and the thread that drops the last reference to one runs
// its release: for a TCP socket with SO_LINGER, that waits as long as the sender likes. Reading the message drops the
// reference, with or without room for the descriptors, and so does closing the socket on which the message waits. So
// neither is done by a thread that holds the domain's lock. See journal/shm-sessions.md.
#pragma once

#include "base/file_descriptor.hpp"

namespace sennit::shm {

/// Closes the descriptor on a short-lived thread. The process has a bounded number of these threads; while all of them
/// are blocked, further descriptors wait their turn.
void close_in_background(FileDescriptor file) noexcept;

/// Whether descriptors are queued because all closing threads are blocked. Accept no connections meanwhile, or they
/// could use up the open files.
bool background_close_is_backlogged();

}  // namespace sennit::shm
