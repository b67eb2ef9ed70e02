// Failures in the terms of an MPI user, who knows ranks and hosts and not the numbers of an address vector.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sennit/address.hpp"
#include "sennit/status.hpp"

namespace sennit::plugin {

/// This process's rank in its MPI_COMM_WORLD, if its launcher has said.
std::optional<int> own_rank();

/// Remembers the rank that came with a peer's name, or that none did.
void note_rank(const Address& address, std::optional<int> rank);
std::optional<int> rank_at(const Address& address);

/// Such as "MPI rank 3 on host b.example.org".
std::string name_rank_at(const Address& address);
std::string name_own_rank();

/// Whether a longer peer timeout might have avoided the failure.
inline bool is_outage(Errc cause) {
  return cause == Errc::peer_unreachable || cause == Errc::session_reset || cause == Errc::path_drops_data;
}

inline constexpr char kRemedyForOutage[] =
    "To outlast a longer outage or pause, raise SENNIT_PEER_TIMEOUT on every rank, for example to 60s.";

/// Adds to the text of a failure who the peer is, and after an outage which setting would have outlasted it.
std::string explain_to_mpi_user(std::string_view failure, Errc cause, const Address& peer);

/// Prints the text and ends the process with status 1, as a crash would.
[[noreturn]] void end_rank(std::string_view why);

/// Prints the text and kills the process, under ULFM. After a mere exit with status 1, Open MPI's launcher ends the job
/// without waiting for the last survivors.
[[noreturn]] void leave_job(const Address& own, std::string_view why);

/// Ends the process, and so the job, under an MPI that would go on past a lost message: it ignores the failure of a
/// send that it has called complete, and whatever `fi_close` returns.
[[noreturn]] void end_mpi_job(std::string_view failure, Errc cause, const Address& peer);

}  // namespace sennit::plugin
