// The plug-in's MPI_Alltoall in two stages.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_all_to_all_is_right_on_uneven_machines", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 3 lossy
      passes '^0 wrong' across 100 h0:3,h1:4,h2:3 -np 10 --map-by node --mca osc sm $program
    )sh"},
    // A rank sends one message to the other machine in each call. Pairwise exchanges send three.
    {.name = "mpi_all_to_all_sends_once_to_a_machine", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 2
      packets() {
        FI_SENNIT_REPORT=1 passes '^0 wrong' across 60 h0:3,h1:3 -np 6 "$@" $program repeated
        has 6 ' packets_sent='
        sent=$(grep -o ' packets_sent=[0-9]*' "$log" | awk -F= '{ sum += $2 } END { print sum }')
      }
      packets --mca coll_tuned_alltoall_algorithm 2
      pairwise=$sent
      packets
      ((3 * sent < 2 * pairwise)) || fail "$sent packets, and $pairwise with the algorithm that the user chose"
    )sh"},
    {.name = "mpi_all_to_all_refuses_unequal_blocks", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 2
      passes '^0 wrong' across 60 h0:2,h1:2 -np 4 $program short
    )sh"},
    {.name = "mpi_all_to_all_works_at_exit", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 2
      passes '^0 wrong' across 60 h0:2,h1:2 -np 4 $program at_exit
    )sh"},
    {.name = "mpi_all_to_all_works_in_second_session", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile two_sessions
      passes '^0 wrong' yielding 60 4 $program
      has 8 '^0 wrong'
    )sh"},
    {.name = "mpi_second_session_fails_across_hosts",
     .versions = {kOpenMpi5},
     .cores = 2,
     .open = "A second session uses the addresses of the first",
     .script = R"sh(
      . "$here/mpi.sh"
      lab 2
      trial() { passes '^0 wrong' across 30 h0:2,h1:2 --mca mpi_yield_when_idle 1 -np 4 $program; has $1 '^0 wrong'; }
      grep -v '"second"' "$here/programs/two_sessions.c" >one_session.c
      from=$tmp compile one_session
      control trial 4
      compile two_sessions
      trial 8
    )sh"},
    {.name = "mpi_all_to_all_notices_silent_forwarder", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 2
      fails_in_time across 60 h0:2,h1:2 -np 4 $program paused
    )sh"},
};

}  // namespace sennit::test
