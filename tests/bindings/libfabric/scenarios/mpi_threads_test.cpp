// MPI_THREAD_MULTIPLE. Most of these are races, so a pass proves less than a failure.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_bsend_crashes_with_threads", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_bsend
      trial() { passes right spinning 40 2 $program "$@"; }
      control each trial "bsend 1 1" "send 2 1"
      each trial {bsend,free}" 2 12"
    )sh"},
    // coll/adapt posts under a mutex that its callbacks take too.
    {.name = "mpi_callback_deadlocks_with_threads", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_bcast -DSECONDS=2
      control says finished mpi 15 3 $program
      says finished mpi 15 3 --mca coll_adapt_priority 100 --mca coll_adapt_bcast_segment_size 8 $program
    )sh"},
    {.name = "open_mpi_5_adapt_deadlocks_with_threads", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_bcast -DSECONDS=0.3
      control says finished yielding 20 3 $program
      says finished yielding 20 3 --mca coll_adapt_priority 100 --mca coll_adapt_bcast_segment_size 8 $program
    )sh"},
    {.name = "mpi_persistent_send_grows_with_threads", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_halo -rdynamic
      control logged yielding 60 2 $program 1
      logged yielding 60 2 $program 3 || fail "the job failed"
    )sh"},
    {.name = "open_mpi_5_persistent_send_loses_data", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_timed_halo
      control logged spinning 40 2 $program 1 3
      logged spinning 40 2 $program 3 15 || fail "the job failed"
    )sh"},
    {.name = "mpi_sender_grows_with_threads", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile slow_receiver
      single=$(spinning 120 2 $program single) && multiple=$(spinning 120 2 $program multiple) || fail "a job failed"
      holds "$multiple" '<' $((single + 32)) # MiB of growth.
    )sh"},
    {.name = "mpi_ssend_takes_anothers_answer", .versions = {kDebian, kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_ssend
      control is "$(mpi 30 2 $program own 2)" "0 of *"
      is "$(mpi 30 2 $program same 4)" "0 of *"
    )sh"},
    {.name = "mpi_threads_send_anothers_data", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_isend -DLONGS=3
      control passes right spinning 16 2 $program 1 1
      passes right spinning 40 1 $program 3 25
    )sh"},
    // These messages are too long to be injected.
    {.name = "open_mpi_5_threads_share_requests", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_isend -DLONGS=2100
      control passes right spinning 17 2 $program 1 2
      passes right spinning 40 1 $program 3 25
    )sh"},
    {.name = "mpi_threads_send_starves", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile threads_send
      trial() { says finished spinning 20 2 $program "$@"; }
      control each trial 500 "5000 ssend"
      each trial 5000 "5000 swapped"
    )sh"},
};

}  // namespace sennit::test
