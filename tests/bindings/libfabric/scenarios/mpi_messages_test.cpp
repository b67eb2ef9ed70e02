// MPI's messages, where no rank fails.
#include "scenario/scenario.hpp"

namespace sennit::test {

constexpr char kTruncatedSsend[] = R"sh(
  . "$here/mpi.sh"
  compile truncated_ssend
  trial() { passes "all sends returned" yielding 15 2 $program $1; has 0 WRONG; }
  control trial 2
  each trial 1 0
)sh";

static const Scenarios kTable{
    {.name = "mpi_isend_blocks_at_queue_limit", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile many_requests
      control passes '^finished$' mpi 15 2 $program 30000 sends
      for first in sends receives; do passes '^finished$' mpi 15 2 $program 50000 $first; done
    )sh"},
    {.name = "mpi_bsend_init_sends_other_memory", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile restarted_bsend
      control passes ^right yielding 30 2 $program 10
      passes ^right yielding 30 2 $program 5000
    )sh"},
    {.name = "open_mpi_5_truncated_receive_loses_tag", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile truncated_tag
      passes "tag 7;tag 8;" yielding 30 2 $program
    )sh"},
    {.name = "later_open_mpi_loses_repairs", .script = R"sh(
      . "$here/mpi.sh"
      compile_client later_open_mpi
      FI_PROVIDER=sennit passes ^refused $program
      has 1 "only in versions 4 and 5.0"
    )sh"},
    {.name = "mpi_local_copy_drops_tail", .script = R"sh(
      . "$here/mpi.sh"
      compile local_rows
      result=$(mpi 100 1 $program) || fail "the job failed"
      is "$result" "gather: 0 wrong, put: 0 wrong"
    )sh"},
    {.name = "mpi_mrecv_drops_data", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile matched_receives
      result=$(yielding 100 2 $program) || fail "the job failed"
      is "$result" "0 wrong, 0 refused"
    )sh"},
    {.name = "mpi_preconnect_aborts_in_init", .script = R"sh(
      . "$here/mpi.sh"
      compile nothing
      control yielding 60 2 --mca mpi_preconnect_all 0 $program
      yielding 60 2 --mca mpi_preconnect_all 1 $program || fail "a job that sends within MPI_Init failed"
    )sh"},
    {.name = "mpi_send_hangs_behind_isends", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile send_behind_isends
      export FI_SENNIT_COMPLETION=inject
      trial() { says finished mpi 15 2 $program "$@"; }
      control trial 16 65536
      sends=--confirmed-sends control trial 40 65536
      each trial "40 65536" "3000 1000"
    )sh"},
    {.name = "mpi_send_leaks_datatypes", .script = R"sh(
      . "$here/mpi.sh"
      compile datatype_leak
      control prints "100 of*" yielding 60 2 $program 100
      prints "100 of*" yielding 60 2 $program 8192
    )sh"},
    {.name = "mpi_send_stops_other_progress", .script = R"sh(
      . "$here/mpi.sh"
      compile overlap_long_send
      trial() { says "got 42" yielding 20 2 $program "$@"; }
      control each trial {iallreduce,get}" 1000"
      each trial {iallreduce,get}" 100000"
    )sh"},
    {.name = "mpi_small_sends_stop_other_progress", .script = R"sh(
      . "$here/mpi.sh"
      compile overlap_small_sends
      trial() { says "got 42" yielding 20 2 $program "$@"; }
      control trial 100
      each trial 400 "400 threads"
    )sh"},
    {.name = "mpi_sends_from_wrong_offset", .script = R"sh(
      . "$here/mpi.sh"
      trial() { result=$(yielding 100 2 "${@:2}") || fail "the job failed: $result"; is "$result" "$1"; }
      compile offset
      trial "persistent send: 0 wrong, put: 0 wrong" $program
      compile datatypes
      trial "0 wrong, 0 refused" $program
      trial "0 wrong, 0 refused" --mca osc_pt2pt_buffer_size 65536 $program has-room
    )sh"},
    {.name = "mpi_truncated_ssend_hangs", .script = kTruncatedSsend},
    {.name = "open_mpi_5_truncated_ssend_hangs", .versions = {kOpenMpi5}, .script = kTruncatedSsend},
    {.name = "mpi_finalize_aborts_listening_rank", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile listening_rank
      control passes "canceled: 1" mpi 40 1 $program spawn stays
      passes "canceled: 1" mpi 40 1 $program spawn
    )sh"},
    {.name = "mpi_receive_outlasts_finalized_rank",
     .open = "An MPI_Irecv that is polled, or any receive of MPICH's, waits for ever for a rank that has finalized",
     .script = R"sh(
      . "$here/mpi.sh"
      compile orphan_irecv
      control says "the receive failed|receive from.*failed|still pending" mpi 40 1 $program
      has + "the receive failed|receive from.*failed"
    )sh"},
    {.name = "mpi_recv_waits_for_finalized_rank", .script = R"sh(
      . "$here/mpi.sh"
      compile orphan_recv
      says "2 failed, 1 canceled" mpi 40 1 $program
    )sh"},
    // The wait ends the job, unless the program can still cancel its receive.
    {.name = "mpi_wait_waits_for_finalized_rank", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile orphan_wait
      trial() {
        logged mpi 40 1 "${@:4}" $program $1
        is $? $2
        has + '^waiting$'
        has + "$3"
      }
      for case in early late all; do trial $case 1 "receive from.*failed"; done
      trial others 0 ^canceled
      trial threads 0 ^canceled --mca osc ^pt2pt # That component refuses threads.
    )sh"},
    {.name = "open_mpi_4_canceled_send_crashes", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile canceled_send
      passes ^right yielding 30 2 $program
    )sh"},
    {.name = "open_mpi_4_matched_ssend_hangs", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile matched_ssend
      lab 2
      trial() { passes '^sum 60$' across 30 h0:2,h1:2 --mca mpi_yield_when_idle 1 -np 4 $program "$@"; }
      trial
      trial threads
    )sh"},
    {.name = "mpi_small_sends_exhaust_memory", .versions = {kOpenMpi5, kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      lab 2
      job() { across 60 h0,h1 -np 2 $program "$@"; }
      compile slow_receiver
      for level in single multiple; do holds "$(job $level)" '<' 40; done
      # Safe programs, which must not be held back for ever.
      compile send_behind_isends
      passes finished job 6000 1000
      compile overlap_small_sends
      passes "got 42" job 1000
      passes "got 42" job 1000 threads
    )sh"},
    {.name = "mpich_graph_gets_wrong_edges", .versions = {kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile distributed_graph
      lab 2
      logged across 200 h0,h1 -np 2 $program
      has 2 '^0 wrong'
    )sh"},
    {.name = "mpich_abi_graph_gets_wrong_edges", .versions = {kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      mpicc() { mpicc_abi "$@"; }
      compile distributed_graph
      lab 2
      trial() { logged across 40 h0,h1 -np 2 $program; has 2 '^0 wrong'; }
      each trial {1..6}
    )sh"},
    {.name = "mpi_isend_leaks_datatypes", .script = R"sh(
      . "$here/mpi.sh"
      compile datatype_leak -include "$here/programs/sends_as_isends.h"
      says '^100 of 100' yielding 30 2 $program 8
    )sh"},
    {.name = "mpi_sends_free_datatypes_once", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile freed_datatypes
      trial() { MALLOC_PERTURB_=90 passes '^0 wrong' yielding 90 2 $program $1; has 2 '^0 wrong, 0 kept$'; }
      each trial single multiple
    )sh"},
    {.name = "open_mpi_5_gather_scrambles_columns", .versions = {kDebian, kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile mixed_types
      lab 2
      trial() { passes '^0 wrong' across $1 h0:2,h1:2 --mca mpi_yield_when_idle 1 -np 4 $program "${@:2}"; }
      control each trial "30 "{"gather 6","bcast 70000"}" plain"
      each trial "20 "{"gather 6","bcast 70000"}
    )sh"},
    {.name = "open_mpi_allgatherv_hangs_with_own_types", .versions = {kDebian, kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile mixed_types
      lab 2
      trial() { passes '^0 wrong' across $1 h0:2,h1:2 --mca mpi_yield_when_idle 1 -np 4 $program allgatherv 1026 $2; }
      control trial 30 plain
      trial 20
    )sh"},
    // These sizes get the algorithms that depend on the datatype.
    {.name = "mpi_collectives_mix_datatypes",
     .cases = {"4 allgatherv 30000", "16 bcast 300001"},
     .versions = {kDebian, kOpenMpi5},
     .cores = 4,
     .script = R"sh(
      . "$here/mpi.sh"
      compile mixed_types
      control passes '^0 wrong' yielding 120 $1 $program $2 $3 plain
      passes '^0 wrong' yielding 120 $1 $program $2 $3
    )sh"},
    // A limit: the count 0 is safe, and an empty datatype is not, even without Sennit.
    // Each MPI gets the call in which it gives a wrong answer, and does not hang or abort.
    {.name = "mpi_empty_datatype_spoils_next_collective",
     .versions = {kDebian, kOpenMpi5, kMpich},
     .cores = 2,
     .script = R"sh(
      . "$here/mpi.sh"
      compile empty_type
      lab 2
      [[ $version == MPICH ]] && call=scatterv || call=scatter
      passes ^RIGHT across 30 h0,h1 -np 2 $program $call plain
      without_sennit says ^WRONG across 30 h0,h1 -np 2 $program $call
    )sh"},
    {.name = "mpich_isendrecv_replace_gives_wrong_data",
     .cases = {"mpicc", "mpicc_abi"},
     .versions = {kMpich},
     .cores = 4,
     .script = R"sh(
      . "$here/mpi.sh"
      [[ $1 == mpicc ]] || mpicc() { mpicc_abi "$@"; }
      compile mixed_types
      lab 2
      trial() { MALLOC_PERTURB_=90 passes '^0 wrong' across $1 h0:2,h1:2 -np 4 $program "${@:2}"; }
      control trial 30 replace 4 plain
      each trial "20 replace 4" "20 replace_c 300000"
    )sh"},
    // A limit: an address that `dlsym` gave before MPI_Init leads to MPICH's own call, which is wrong without Sennit
    // too. A later one leads to the repaired call.
    {.name = "mpich_early_address_misses_repair", .versions = {kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      lab 2
      cat >late.h <<<'
        #include <dlfcn.h>
        #include <mpi.h>
        #define MPI_Isendrecv_replace ((__typeof__(&PMPI_Isendrecv_replace))dlsym(dlopen(0, RTLD_NOW), "MPI_Isendrecv_replace"))'
      compile mixed_types -include late.h -ldl
      passes '^0 wrong' across 30 h0,h1 -np 2 $program replace 4
      without_sennit says '^[1-9][0-9]* wrong' across 30 h0,h1 -np 2 $program replace 4
    )sh"},
    {.name = "mpich_isendrecv_replace_sends_freed_copy",
     .cases = {"mpicc", "mpicc_abi"},
     .versions = {kMpich},
     .cores = 4,
     .script = R"sh(
      . "$here/mpi.sh"
      [[ $1 == mpicc ]] || mpicc() { mpicc_abi "$@"; }
      compile mixed_types
      lab 2
      trial() { MALLOC_PERTURB_=90 passes '^0 wrong' across 30 h0:1,h1:1 -np 2 $program "$@"; }
      control each trial "line "{20000,300000}" plain" "ring "{20000,300000}
      each trial "line 20000" "line 300000"
    )sh"},
    {.name = "mpich_mrecv_from_any_rank_crashes", .versions = {kMpich}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile mrecv_from_any
      lab 2
      control passes ^RIGHT across 30 h0:2,h1:2 -np 4 $program plain
      passes ^RIGHT across 20 h0:2,h1:2 -np 4 $program
    )sh"},
    {.name = "mpi_small_isends_exhaust_memory",
     .versions = {kOpenMpi5, kMpich},
     .open = "Small MPI_Isends that run far ahead of their receiver grow the sender without a bound",
     .script = R"sh(
      . "$here/mpi.sh"
      compile slow_receiver -include "$here/programs/sends_as_isends.h"
      lab 2
      holds "$(across 60 h0,h1 -np 2 $program single)" '<' 40
    )sh"},
    // A limit: a small MPI_Send succeeds unreceived, without Sennit too. A large one and an MPI_Ssend do not.
    {.name = "mpi_small_send_succeeds_unreceived", .script = R"sh(
      . "$here/mpi.sh"
      compile unmatched_send
      trial() { control says ^sending yielding 60 2 $program $1 $2; has 0 ^succeeded; }
      each trial "crash 32000" "ssend 8"
      lab 2
      without_sennit says ^succeeded across 30 h0,h1 -np 2 $program crash 8
    )sh"},
    {.name = "mpi_wait_before_receive_hangs", .open = "MPI_Wait hangs, although it returns over TCP", .script = R"sh(
      . "$here/mpi.sh"
      compile unmatched_send
      control passes ^returned timeout 60 mpirun -np 2 --oversubscribe --mca pml ob1 --mca btl tcp,self \
        --mca btl_tcp_if_include lo $program barrier 32000
      control says ^sending yielding 15 2 $program barrier 32000
      has 1 ^returned
    )sh"},
    {.name = "open_mpi_5_truncated_mrecv_hangs",
     .versions = {kOpenMpi5},
     .open = "A synchronous send hangs if its MPI_Mrecv is too small",
     .script = R"sh(
      . "$here/mpi.sh"
      compile unmatched_send
      control passes ^returned yielding 60 2 $program mrecv 8
      control says ^sending yielding 15 2 $program mrecv 16
      has 1 ^returned
    )sh"},
    {.name = "mpich_late_library_gets_wrong_edges", .versions = {kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile distributed_graph
      lab 2
      trial() { control says ' wrong$' across 60 h0,h1 -np 2 "$@"; has 2 '^0 wrong'; }
      control trial $program
      printf '#include <mpi.h>\n#define MPI_Init(...)\n#define main graphs\n' >as_library.h
      compile distributed_graph -shared -fPIC -include as_library.h
      control mpicc -include mpi.h -include dlfcn.h -o loader -x c - -x none -ldl <<<'
        int main(int argc, char** argv) {
          MPI_Init(&argc, &argv);
          return ((int (*)(int, char**))dlsym(dlopen(argv[1], RTLD_NOW), "graphs"))(argc, argv);
        }'
      trial $tmp/loader $program
    )sh"},
};

}  // namespace sennit::test
