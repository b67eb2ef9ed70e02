// The plug-in's MPI_Barrier and small MPI_Allreduce.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_small_collectives_are_right", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      passes '^0 wrong' yielding 100 5 --mca osc sm $program
      passes '^0 wrong' yielding 100 2 $program open_file "$tmp/file"
      lab 3
      passes '^0 wrong' across 100 h0:3,h1:1,h2:2 -np 6 --map-by node --mca osc sm --mca mpi_yield_when_idle 1 $program
    )sh"},
    {.name = "mpi_communicators_give_their_slots_back", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      passes '^0 wrong' yielding 100 3 $program many
      SENNIT_PROVIDERS=udp passes '^0 wrong' yielding 100 2 $program many without_slots
    )sh"},
    // One rank of each machine sends one message in a call. By recursive doubling all three would.
    {.name = "mpi_small_collectives_cross_once", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      lab 2
      FI_SENNIT_REPORT=1 passes '^0 wrong' across 100 h0:3,h1:3 -np 6 --mca mpi_yield_when_idle 1 $program repeated
      has 4 ' packets_sent=[0-9]{1,2} '
    )sh"},
    {.name = "mpi_rooted_collectives_cross_once", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      lab 2
      FI_SENNIT_REPORT=1 passes '^0 wrong' across 100 h0:3,h1:3 -np 6 --map-by node --mca mpi_yield_when_idle 1 $program rooted
      has 4 ' packets_sent=[0-9]{1,2} '
    )sh"},
    {.name = "mpi_rooted_collectives_notice_silent_rank",
     .cases = {"bcast", "reduce"},
     .versions = {kDebian, kOpenMpi5},
     .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      fails_in_time yielding 60 3 $program paused $1
    )sh"},
    {.name = "mpi_all_reduce_notices_rank_that_avoids_slots", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile small_collectives
      fails_in_time yielding 60 3 $program paused
    )sh"},
};

}  // namespace sennit::test
