// What a rank tells `sennit mpirun`, if that has started it. tools/sennit/mpirun/roster.hpp has the format.
//
// A process cannot announce its own death, nor the end of the script that has started it. So each rank starts a shell,
// its witness, which outlives both. It learns the rank's state through a socket, and its death when that closes.
#pragma once

#include <string_view>

#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit::plugin {

/// A client other than MPI has opened an endpoint for messages.
void announce_endpoint();

/// Held by each endpoint that carries MPI's messages. The first starts the witness. A rank has finalized when it has
/// none left.
class AnnouncedRank {
 public:
  AnnouncedRank(const Address& own, const Settings& settings, bool survives_failures);
  AnnouncedRank(const AnnouncedRank&) = delete;
  AnnouncedRank& operator=(const AnnouncedRank&) = delete;
  ~AnnouncedRank();
};

/// The rank is about to exit, and the job cannot go on without it.
void announce_end_of_job();
/// The program is being told of a silent peer. It may still save its work, but the job cannot finish.
void announce_outage();
/// Under ULFM, this rank asks the launcher to kill all ranks, after which their witnesses may not be heard.
void announce_abort(int status);
/// Under ULFM, this rank has declared a peer failed.
void announce_failure(const Address& peer, std::string_view text);
/// Tells the witness with which status this process is about to exit. `exit` calls it.
void announce_exit(int status);

}  // namespace sennit::plugin
