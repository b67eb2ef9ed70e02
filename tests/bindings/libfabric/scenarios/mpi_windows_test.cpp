// MPI's one-sided calls, where no rank fails.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_accumulates_are_reordered", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      trial() { prints "0 wrong" yielding 40 $1 $program "${@:2}"; }
      compile accumulate_order
      control each trial "2 pair 20000" "2 last 100" "2 tickets 100" "2 places 1000"
      each trial "3 pair 20000" "2 last 200" "2 tickets 200" "2 places 30000"
      compile accumulate_model
      each trial "3 "{all,lock,fence,post}" "{127,33}" 5 500 1"
    )sh"},
    {.name = "mpi_calls_pass_window_lock", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile held_lock
      for call in flush_local flush_local_all fence; do prints 2 yielding 40 2 $program $call; done
      compile locked_count
      for call in flush flush_local flush_local_all; do prints 600 yielding 60 3 $program $call; done
    )sh"},
    {.name = "mpi_epoch_at_exit_crashes", .script = R"sh(
      . "$here/mpi.sh"
      compile epochs_at_exit
      control is "$(yielding 60 2 $program main)" "got 2"
      is "$(yielding 60 2 $program exit)" "got 2"
    )sh"},
    {.name = "mpi_flush_local_hangs_behind_other_target", .script = R"sh(
      . "$here/mpi.sh"
      compile two_targets
      trial() { prints finished yielding 15 3 $program "$@"; }
      control each trial "get flush" "put unlock"
      each trial {get,fetch,swap,accumulate}" "{unlock,flush_local}{," nocheck"}
    )sh"},
    {.name = "mpi_long_datatype_hangs_with_thread_level", .script = R"sh(
      . "$here/mpi.sh"
      compile long_datatype
      trial() { prints right yielding 10 2 $program "$@"; }
      control each trial "0 2000" "1 100"
      each trial "1 2000" "2 2000"
    )sh"},
    {.name = "mpi_nocheck_lock_hangs", .script = R"sh(
      . "$here/mpi.sh"
      compile nocheck_lock
      trial() { prints 1 yielding 10 2 $program "$@"; }
      control each trial "later 0" "long 0"
      each trial "later 1" "long 1"
    )sh"},
    {.name = "ompi5_threads_window_aborts", .versions = {kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile one_put
      lab 2
      trial() { logged across 30 h0,h1 -np 2 $program $1; has 2 ': right'; }
      control trial single
      trial multiple
    )sh"},
    {.name = "mpi_long_accumulates_are_exact", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile long_accumulates
      lab 2
      logged across 60 h0:2,h1 -np 3 --mca mpi_yield_when_idle 1 $program
      has 3 ': right'
    )sh"},
    {.name = "ompi5_fixed_port_window_crashes", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile one_put
      lab 2
      trial() { logged across 30 h0,h1 -np 2 $program single; has 2 ': right'; }
      control trial
      SENNIT_PORT=7010 trial
    )sh"},
    {.name = "mpich_rget_completes_early", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile strided_rget
      lab 2
      trial() { logged across 60 h0,h1 -np 2 $program $1; has 2 '^0 wrong'; }
      control trial 1
      each trial 1000 100000
      [[ $version != MPICH ]] || FI_PROVIDER=sennit MPIR_CVAR_CH4_NETMOD=ofi mpirun=mpirun trial 1000
    )sh"},
    {.name = "mpi_put_of_constant_data_hangs", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile constant_data
      lab 2
      trial() { logged across 30 h0,h1 -np 2 $program $1; has 2 ^right; }
      each trial put get
    )sh"},
    {.name = "open_mpi_5_window_takes_no_detour", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile put_to_next_host
      lab 3 clean
      netlab cut 1 2
      passes ^right across 90 h0:4,h1:4,h2:4 --mca mpi_yield_when_idle 1 -np 12 $program
      has 12 ^right
    )sh"},
    {.name = "open_mpi_4_huge_accumulate_overruns", .script = R"sh(
      . "$here/mpi.sh"
      compile huge_accumulate
      control passes ^right yielding 100 2 $program 260000000
      says '^right|Split it' yielding 100 2 $program 280000000
    )sh"},
};

}  // namespace sennit::test
