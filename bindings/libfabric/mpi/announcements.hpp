// What a rank tells `sennit mpirun`, if that has started it. tools/sennit/mpirun/relay.hpp has the format.
#pragma once

#include <string_view>

#include "sennit/address.hpp"

namespace sennit::plugin {

/// The rank has opened an endpoint for messages.
void announce_endpoint();
/// The rank is about to exit, and the job cannot go on without it.
void announce_end_of_job();

// The rest is for ULFM. mpirun would wait for a lost machine, so `sennit mpirun` must see for itself that the job is
// over.

void announce_membership(const Address& own);
void announce_failure(const Address& peer, std::string_view text);
/// Has the exit announced as soon as the process is gone. It does nothing unless this process has announced its
/// membership, and then `exit` calls it.
void announce_exit(int status);

}  // namespace sennit::plugin
