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
    {.name = "mpi_all_to_all_notices_silent_forwarder", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile all_to_all
      lab 2
      fails_in_time across 60 h0:2,h1:2 -np 4 $program paused
    )sh"},
};

}  // namespace sennit::test
