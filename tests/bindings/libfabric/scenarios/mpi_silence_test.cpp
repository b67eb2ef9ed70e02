// A rank of an MPI job without ULFM is paused. That must end the job if the rank is needed, and only then.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_goes_on_after_lost_messages", .script = R"sh(
      . "$here/mpi.sh"
      compile paused_stream
      export FI_SENNIT_COMPLETION=inject
      taskset -pc "$(taskset -pc $$ | sed 's/.*: //; s/[-,].*//')" $$ # On one core, MPI_Finalize misses the loss.
      trial() { logged yielding 60 2 $program "$@"; has 0 GAP; }
      control trial send 3
      control has + "last result"
      each trial "send 13" "bsend 13"
    )sh"},
    {.name = "mpi_ssend_answer_segfaults", .script = R"sh(
      . "$here/mpi.sh"
      compile lost_ssend_answer
      trial() { logged mpi 40 2 $program; has 0 Segmentation; }
      FI_SENNIT_COMPLETION=inject control trial
      control has + '^sennit: send to'
      sends=--confirmed-sends trial
    )sh"},
    {.name = "mpi_old_watch_ends_later_probe", .script = R"sh(
      . "$here/mpi.sh"
      compile probe_after_pause
      control yielding 60 2 $program 3
      yielding 60 2 $program 13 || fail "a pause during which nobody waited ended the job later"
    )sh"},
    {.name = "mpi_probe_never_sees_silence", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile silent_probe
      compile right_probes
      trial() {
        case $1 in
          recv) control fails_in_time yielding 60 2 $tmp/silent_probe $1 ;;
          *probe) says "a probe for a message" yielding 60 2 $tmp/silent_probe $1; has 0 'signal 14' ;;
          *) says ": finished" yielding 60 1 $tmp/right_probes $1 ;;
        esac
      }
      together trial during before unmet pause recv probe mprobe
    )sh"},
    {.name = "mpi_flush_outlasts_silent_target", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile silent_flush
      compile silent_target
      trial() {
        case $1 in
          0 | 2) fails_in_time yielding 90 2 $tmp/silent_flush $1 ;;
          right) says '^finished$' yielding 90 2 $program $1 ;;
          *) fails_in_time yielding 90 2 $program $1 ;;
        esac
      }
      together trial 0 2 wait complete unlock_all lock accumulate rget put flush_local unlock right
    )sh"},
    {.name = "mpi_get_succeeds_without_data", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile paused_get
      compile paused_persistent
      calls=("get "{swap,get_local,add_local,get} "persistent "{testall,dup})
      short() { passes ^right yielding 40 2 $tmp/paused_$1 $2 3; }
      long() {
        logged yielding 40 2 $tmp/paused_$1 $2 13
        case $? in 124 | 137) fail "the job hung" ;; esac
        has 0 ^WRONG
      }
      control together short "${calls[@]}"
      together long "${calls[@]}"
    )sh"},
    {.name = "mpi_lock_all_outlasts_silent_holder", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile third_rank
      trial() { fails_in_time yielding 90 3 $program $1; }
      together trial lock lock_all
    )sh"},
    {.name = "mpi_finalize_outlasts_silent_rank",
     .open = "MPI_Finalize waits for a rank that has stopped",
     .script = R"sh(
      . "$here/mpi.sh"
      compile stops_before_finalize
      control passes '^finalizes' yielding 60 2 $program
      logged yielding 60 2 $program stop &
      control await 30 1 '^stops'
      ended() { ! kill -0 $! 2>/dev/null; }
      must within 20s ended
    )sh"},
    {.name = "mpi_window_call_waits_for_third_rank",
     .cores = 4,
     .open = "On Open MPI 4, a one-sided call that names a live rank can wait for ever for a silent one",
     .script = R"sh(
      . "$here/mpi.sh"
      compile third_rank
      trial() { $2 fails_in_time yielding 90 3 $program $1; }
      together trial unlock flush put get swap "lock control"
    )sh"},
    {.name = "mpi_window_call_ends_job_for_bystander", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile window_bystander
      trial() { says finished yielding 90 12 $program "$@" $tmp/back.$1.$2; }
      together trial "3 300" "15 300" "15 13000"
    )sh"},
    {.name = "mpi_whole_window_call_ends_job_for_bystander", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile whole_window_bystander
      trial() { says finished yielding 90 9 $program "$@" $tmp/back.$1.$2.$3; }
      together trial "3 300 unlock_all" "15 300 unlock_all" "15 300 flush_all" "15 13000 lock"
      compile whole_window_needed
      trial() {
        case $1 in
          answered | released) says '^finished$' yielding 90 3 $program $1 $tmp/back.$1 ;;
          *) fails_in_time yielding 90 3 $program $1 $tmp/back.$1 ;;
        esac
      }
      together trial answered released held_{second_lock,flush_all,unlock_all} flush_all get_local granted_{get_local,unlock_all}
    )sh"},
    // Open MPI ignores the failure of this call's barrier. With four ranks it would choose one that never notices.
    {.name = "mpi_win_free_succeeds_for_silent_rank", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile window_free
      control passes freed yielding 40 2 $program 3 $tmp/called
      control has 2 freed
      trial() { says peer_unreachable yielding 40 $1 $program 15 $tmp/called.$1; has 0 EARLY; }
      together trial 2 3 4
    )sh"},
    {.name = "mpich_window_outlasts_silent_target",
     .versions = {kMpich},
     .cores = 2,
     .open = "MPICH's MPI_Win_unlock and MPI_Win_wait wait for ever for a rank that falls silent",
     .script = R"sh(
      . "$here/mpi.sh"
      compile silent_target
      trial() { MPIR_CVAR_NOLOCAL=1 says peer_unreachable timeout -k 3 60 "$sennit" mpirun -n 2 $program $1; }
      together trial unlock wait
    )sh"},
    {.name = "open_mpi_5_window_outlasts_silent_rank",
     .versions = {kOpenMpi5},
     .cores = 4,
     .open = "On Open MPI 5, the wait for a lock outlasts its silent holder",
     .script = R"sh(
      . "$here/mpi.sh"
      compile silent_epoch
      trial() {
        logged yielding 60 2 $program $1
        if [[ $1 == lock ]]; then control has + peer_unreachable; else has 0 "STILL WAITING"; fi
      }
      together trial held lock
    )sh"},
    {.name = "error_names_rank_host_and_setting", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile silent_probe
      lab 2
      fails_in_time across 60 h0,h1 -np 2 $program recv
      has + 'that peer is MPI rank 1 on host h1\. .*SENNIT_PEER_TIMEOUT'
    )sh"},
    // The third rank waits for nobody, and the launcher cannot reach the lost machine.
    {.name = "job_with_lost_machine_ends", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile pair_and_sleeper
      lab 3
      { await 30 1 ^started && netlab cut 1; } &
      logged across 40 h0,h1,h2 -np 3 $program
      is $? 1
      has + 'that peer is MPI rank 1 on host h1'
      is_gone() { ! netlab on 2 pgrep -r D,R,S,T pair_and; }
      within 5 is_gone || fail "the third rank still runs"
    )sh"},
    {.name = "open_mpi_5_first_recv_outlasts_lost_machine", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/busy_workers.sh"
      lose_last_host 3 h0,h1,h2 2
    )sh"},
    {.name = "mpi_win_wait_ends_job_for_finished_origin",
     .open = "On Open MPI 4, MPI_Win_wait ends the job for a paused rank that has completed its access",
     .script = R"sh(
      . "$here/mpi.sh"
      compile finished_origin
      control passes ^finished yielding 60 3 $program 3
      says ^finished yielding 60 3 $program 14
    )sh"},
    {.name = "open_mpi_5_epoch_outlasts_silent_rank", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile silent_epoch
      trial() { says peer_unreachable yielding 60 2 $program $1; has 0 "STILL WAITING"; }
      together trial wait start
    )sh"},
};

}  // namespace sennit::test
