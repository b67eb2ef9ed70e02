// However a job ends, `sennit mpirun` ends too, with a true status, and kills no work that is going on.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpirun_beats_into_ranks_logs", .open = "A log gains two lines a second", .script = R"sh(
      . "$here/mpi.sh"
      echo $'#include <mpi.h>\nint main() { MPI_Init(0, 0); return MPI_Finalize(); }' >solver.c
      from=$tmp compile solver
      lab 2
      lines() { across 60 h0,h1 --output-filename logs$1 -np 2 sh -c "$program; sleep $1; true" >&2 && wc -l <logs$1/1/rank.0/stderr >lines$1; }
      control each lines 0 15
      holds "$(<lines15)" '<=' $(($(<lines0) + 6))
    )sh"},
    {.name = "mpirun_ends_with_true_status",
     .cases = {"finish", "quick", "script", "abort", "exit", "kill", "pause", "cut", "cut_and_kill"},
     .versions = {kDebian, kOpenMpi5, kMpich},
     .cores = 2,
     .script = R"sh(
      . "$here/endings.sh"
      case $1 in
        finish | quick) ends 0 $1; has 3 ^finished ;;
        script) script=1 ends 0 finish; has 3 ^saved ;;
        abort | exit) ends '[1-9]*' $1 ;;
        kill) ends '[1-9]*' finish 'signal KILL 1' ;;
        pause) ends '[1-9]*' finish 'signal STOP 1' ;;
        cut) ends '[1-9]*' finish 'netlab cut 1' ;;
        cut_and_kill) ends '[1-9]*' finish 'netlab cut 1; signal KILL 2' ;;
      esac
    )sh"},
    {.name = "ulfm_job_ends_with_true_status",
     .cases = {"finish", "quick", "abort", "exit", "giveup", "cut_and_giveup", "cut_and_full_disk", "daemon"},
     .versions = {kOpenMpi5},
     .cores = 2,
     .script = R"sh(
      . "$here/endings.sh"
      ulfm=1
      case $1 in
        finish | quick) ends 0 $1; has 3 ^finished ;;
        exit) ends 0 exit; has 2 ^finished ;;
        abort) ends 5 abort; has 0 ^finished ;;
        giveup) ends 5 giveup 'signal KILL 1' ;;
        cut_and_giveup) ends 5 giveup 'netlab cut 1' ;;
        cut_and_full_disk) script=1 ends 7 finish 'netlab cut 1; touch disk_is_full' ;;
        daemon) ends '[1-9]*' finish 'kill_daemon; sleep 3' ;;
      esac
    )sh"},
    {.name = "ulfm_scripts_outlast_lost_rank",
     .cases = {"signal KILL", "netlab cut"},
     .versions = {kOpenMpi5},
     .cores = 2,
     .script = R"sh(
      . "$here/endings.sh"
      ulfm=1 script=1 ends 0 finish "$* 1"
      has 2 ^saved
    )sh"},
    {.name = "lost_daemon_fails_any_mpi",
     .cases = {"computing", "saving"},
     .versions = {kDebian, kOpenMpi5, kMpich},
     .cores = 2,
     .script = R"sh(
      . "$here/endings.sh"
      case $1 in
        computing) ends '[1-9]*' finish 'kill_daemon; sleep 3' ;;
        saving) script=1 ends '[1-9]*' finish 'touch go slow_disk; control await 20 3 ^finished; kill_daemon' ;;
      esac
    )sh"},
    {.name = "ulfm_job_without_survivors_succeeds", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/endings.sh"
      ulfm=1 ends '[1-9]*' finish 'signal STOP 2; shrinks; signal KILL 0; signal KILL 1; signal CONT 2'
      has 0 ^finished
    )sh"},
    // The rank has only its own pause to tell by that it was given up, or only one of the two others.
    {.name = "ulfm_woken_rank_goes_on_alone",
     .cases = {"unwarned", "patient"},
     .versions = {kOpenMpi5},
     .cores = 2,
     .script = R"sh(
      . "$here/endings.sh"
      if [[ $1 == patient ]]; then
        script=1
        printf '#!/bin/sh\n[ $OMPI_COMM_WORLD_RANK != 2 ] || export SENNIT_PEER_TIMEOUT=60s\nexec "$@"\n' >script
      fi
      deafen() {
        control within 30 netlab on 2 pgrep -r T -x endings
        control netlab on 2 nft "table ip deaf { chain in { type filter hook input priority 0;
                                   ${script:+ip saddr $(netlab addr 1)} ip protocol udp drop; }; }"
      }
      ulfm=1 ends '[1-9]*' nap 'deafen; shrinks; signal KILL 0; signal KILL 1; signal CONT 2'
      has 0 ^finished
    )sh"},
    // Only the launcher reaches the rank. Its stop is too short to count, and keeps it from reaching its own deadline.
    {.name = "ulfm_cut_off_rank_goes_on_alone", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/endings.sh"
      drop() { control netlab on $1 nft "table ip cut { chain in { type filter hook input priority 0;
                                           ${2:+ip saddr $2} ip protocol udp drop; }; }"; }
      isolate() { drop 2; drop 0 "$(netlab addr 2)"; drop 1 "$(netlab addr 2)"; }
      ulfm=1 ends '[1-9]*' finish 'isolate; sleep 5; signal STOP 2; shrinks; signal KILL 0; signal KILL 1; signal CONT 2'
      has 0 ^finished
    )sh"},
    {.name = "ulfm_refuses_self_bound_open_mpi", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/endings.sh"
      touch go
      library=$(ldd "$program" | awk '/libmpi\.so/ { print $3 }')
      control cp -L "$library" copy.so
      trial() {
        logged yielding 60 2 "${@:2}" env LD_PRELOAD="$tmp/copy.so" LD_LIBRARY_PATH="${library%/*}" "$program" finish $1
      }
      control trial 1 --with-ft ulfm
      control "$python" "$here/programs/bind_import.py" copy.so ompi_errhandler_proc_failed_internal
      control trial ""
      trial 1 --with-ft ulfm
      is $? 1
      has + 'linked without -Bsymbolic-functions'
      has 0 ^started
    )sh"},
    {.name = "failed_recv_ends_job_with_idle_rank",
     .cases = {"recv", "save"},
     .versions = {kDebian, kOpenMpi5},
     .script = R"sh(
      . "$here/endings.sh"
      ends 1 $1 'netlab cut 1'
      [[ $1 == recv ]] || has 1 ^saved
    )sh"},
    {.name = "ulfm_sums_outlast_kill_on_any_host", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/endings.sh"
      trial() { : >$log; ulfm=1 slots=2 ends 0 finish "signal KILL $1"; has 5 ^finished; }
      each trial 0 1 2
    )sh"},
    // A script that waits for the filter of its program's errors, and one that hides its own.
    {.name = "mpirun_hears_ranks_behind_filters", .script = R"sh(
      . "$here/mpi.sh"
      compile nothing
      must yielding 30 2 sh -c '"$0" 2>&1 | cat >&2' $program
      must yielding 30 2 sh -c '"$0" & wait 2>/dev/null' $program
    )sh"},
    {.name = "ulfm_allgatherv_succeeds_without_data", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile killed_in_allgatherv
      lab 2
      run() { logged across 15 h0:2,h1:2 --with-ft ulfm --mca mpi_yield_when_idle 1 "${@:2}" -np 4 $program $1; }
      run -1
      control has 4 ^right
      run 3 --mca coll_tuned_allgatherv_algorithm 2
      control has 3 ^error
      for _ in {1..5}; do
        run 3
        control has 3 '^(error|WRONG)'
        has 0 ^WRONG
      done
    )sh"},
    {.name = "ulfm_inter_gather_succeeds_without_data", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile killed_in_gather
      lab 2
      run() { logged across 15 h0:2,h1:2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 4 $program $1; }
      run -1
      control has 4 ^right
      for _ in {1..15}; do
        run 3
        control has 3 '^(error|WRONG|right)'
        has 0 ^WRONG
      done
    )sh"},
    {.name = "mpirun_kills_slower_saver", .versions = {kDebian, kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile two_savers
      trial() {
        export NETLAB=lab$1
        lab 3
        : >$log
        TMPDIR=$(mktemp -d) logged across 50 h0,h1,h2 --mca mpi_yield_when_idle 1 -np 3 $program $1 &
        control await 20 3 ^started
        sleep 1
        control netlab cut 1
        wait $!
        control has 1 'saving 0'
        has 1 'saved 0'
      }
      control trial 10
      trial 0
    )sh"},
    {.name = "mpirun_outlasts_machine_lost_after_finalize", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile late_results
      export OMPI_MCA_mpi_yield_when_idle=1
      [[ $version != OPEN_MPI_5 ]] || ulfm="--with-ft ulfm"
      lab 3
      trial() {
        : >$log
        logged across 30s h0,h1,h2 $ulfm -np 3 $program 3 &
        control await 20 3 ^finished
        sleep 1
        control "$@"
        wait $!
      }
      control trial true
      trial netlab cut 1
      case $? in 124 | 137) fail "sennit mpirun had not ended after 30 s" ;; esac
    )sh"},
    // The reaper waits for all of its descendants, as `strace -f` does.
    {.name = "mpirun_witness_breaks_wrappers",
     .cases = {"namespace", "reaper"},
     .versions = {kOpenMpi5, kMpich},
     .script = R"sh(
      . "$here/mpi.sh"
      compile reaper
      wrapper=$program
      [[ $1 == reaper ]] || wrapper="unshare --pid --fork --mount-proc"
      compile late_results
      export OMPI_MCA_mpi_yield_when_idle=1
      lab 2
      trial() { passes ^saved across 15 h0,h1 -np 2 "$@" $program 0; has 2 ^saved; }
      control without_sennit trial $wrapper
      control trial env
      trial $wrapper
    )sh"},
    {.name = "ulfm_allreduce_succeeds_with_wrong_sum", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile sums
      lab 2
      trial() {
        : >$log; rm -f struck
        logged across 20 h0:2,h1:2 --with-ft ulfm --mca mpi_yield_when_idle 1 "${@:2}" -np 4 $program 300 shrink &
        control await 20 1 ^started
        netlab on 1 kill -KILL "$(netlab on 1 pgrep -x sums | tail -n 1)"
        touch struck
        wait $!
        has 0 ^WRONG
        has 1 '^finished with'
        cat $log >>all
      }
      control each trial {1..5}" --mca coll ^han"
      control has + 'finished with 3' all
      each trial {1..5}
    )sh"},
    {.name = "mpirun_succeeds_after_lost_daemon", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile steps
      kill_daemon() { control netlab on 1 kill -KILL "$(netlab on 1 pgrep -n -x prted)"; }
      trial() {
        export NETLAB=lab$BASHPID
        lab 2
        : >$log; rm -f struck
        TMPDIR=$(mktemp -d) logged across 25 h0,h1 --mca mpi_yield_when_idle 1 "${@:2}" -np 2 $program &
        control await 20 1 ^started
        $1
        touch struck
        wait $!
        case $1:$?:$(count ^finished) in true:0:2) ;; true:* | *:0:* | *:124:*) fail "the status is not true" ;; esac
      }
      control trial true
      each trial kill_daemon{,,} "kill_daemon --with-ft ulfm"{,,}
    )sh"},
    {.name = "ulfm_mpirun_kills_scripts_and_succeeds", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile sums
      lab 3
      printf '#!/bin/sh\n./sums 500 shrink || kill -KILL $$\nsleep 5\necho saved\n' >rank
      chmod +x rank
      trial() {
        : >$log; rm -f struck
        logged across 35 h0,h1,h2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 3 ./rank &
        control await 20 1 ^started
        control netlab on 2 kill -KILL "$(netlab on 2 pgrep -x sums)"
        touch struck
        wait $!
        control has 1 '^finished with 2'
        has 2 ^saved
      }
      mpirun="env -u FI_PROVIDER_PATH mpirun --mca pml ob1 --mca btl tcp,self --mca async_mpi_finalize 1" control trial
      trial
    )sh"},
    {.name = "mpirun_hangs_after_failed_recv", .versions = {kDebian, kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile collect
      lose_machine() {
        export NETLAB=lab$BASHPID
        cd "$(mktemp -d)" && lab 2
        TMPDIR=$PWD logged across 45 h0,h1 --mca mpi_yield_when_idle 1 -np 2 $program "$@" &
        control await 20 1 ^started
        control netlab cut 1
        touch struck
        wait $!
        is $? 1
      }
      together eval "control lose_machine irecv" lose_machine
    )sh"},
    {.name = "ulfm_inter_scatter_crashes_root", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile inter_scatter
      lab 2
      trial() { logged across 30 h0:2,h1:2 --with-ft ulfm --mca mpi_yield_when_idle 1 "$@" -np 4 $program; has 4 ^right; }
      control trial --mca coll ^han
      trial
    )sh"},
    {.name = "lost_small_send_shows_in_status",
     .cases = {"cut", "KILL", "STOP"},
     .versions = {kDebian, kOpenMpi5, kMpich},
     .script = R"sh(
      . "$here/last_moment.sh"
      control last_moment 0 none
      last_moment '[1-9]*' $1
    )sh"},
    {.name = "mpi_finalize_outlasts_lost_machine", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/last_moment.sh"
      control last_moment 0 none unsent
      last_moment '[1-9]*' cut unsent
    )sh"},
};

}  // namespace sennit::test
