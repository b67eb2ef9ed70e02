// The statuses of processes and launchers, for each way in which a job can end. The programs return 0 whenever they
// have left, as if they knew of no other status.
#include "scenario/scenario.hpp"

// `machine NODE OPTION...` starts one of NODES launchers of $program, and `ends NODE STATUS` awaits its status.
// `speak LANGUAGE` chooses the program.
const std::string kLaunchers = R"sh(
      export FOLDER=$tmp/saved WAIT=0
      program=saving_teams
      speak() { [[ $1 != python ]] || program="$python $here/counting.py"; }
      machine() {
        SENNIT_INTERFACE=127.0.0.$((1 + $1)) timeout 90 "$sennit" run --nodes ${NODES:-1} --node-rank $1 \
          --root 127.0.0.1:7000 --begin --notice USR1 "${@:2}" -- $program >>"$log" 2>&1 &
        launchers[$1]=$!
      }
      notify() { kill -USR1 $(ps -o pid= --ppid ${launchers[$1]}); }
      ends() { wait ${launchers[$1]}; is "$1: $?" "$1: $2"; }
    )sh";

static const sennit::test::Scenarios kEndings{
    // In `masked`, a script hides the ranks' statuses, and the launcher does not hear of the notice.
    {.name = "unfinished_job_succeeds_after_notice",
     .cases = {"cpp", "python", "masked", "teams", "alone"},
     .script = kLaunchers + R"sh(
      ranks=4; teams=1; speak $1
      case $1 in
        masked) echo 'saving_teams; exit 0' >masked; program='sh masked' ;;
        teams) export TEAM=2; teams=2 ;;
        alone) ranks=1 ;;
      esac
      machine 0 -n $ranks --restart 3
      control await 60 $teams 'has saved 5$'
      if [[ $1 == masked ]]; then kill -USR1 $(for rank in {0..3}; do pid_of $rank; done); else notify 0; fi
      ends 0 75
      has 0 'has finished|restarting|rror'; has 1 'saved but unfinished'; has $ranks '^has left'
      STEPS=$(($(sed -n 's/.*has saved //p' "$log" | largest) + 3)) machine 0 -n $ranks --name second
      ends 0 0
      has $teams 'has finished'; has $teams 'has saved 5$'
    )sh"},

    {.name = "unfinished_job_has_its_status_under_any_launcher",
     .cases = {"cpp", "python"},
     .script = kLaunchers + R"sh(
      speak $1
      for rank in 0 1; do
        RANK=$rank WORLD_SIZE=2 MASTER_ADDR=127.0.0.1 MASTER_PORT=7000 SENNIT_JOB_NOTICE=USR1 $program >>"$log" 2>&1 &
        launchers[rank]=$!
      done
      control await 60 1 'has saved 5$'
      kill -STOP ${launchers[@]}; kill -USR1 ${launchers[@]}; kill -CONT ${launchers[@]}
      ends 0 75; ends 1 75; has 2 'has left with status 75'
    )sh"},

    // The first machine leaves a job that goes on. The second is the last to leave, and the third has only a spare.
    {.name = "last_leavers_and_spares_share_the_jobs_status",
     .cases = {"cpp folder 75", "python folder 75", "cpp memory 1", "python memory 1"},
     .script = kLaunchers + R"sh(
      speak $1; NODES=3; export TEAM=2
      [[ $2 == folder ]] || { unset FOLDER; export REDO=1; }
      for node in 0 1 2; do SENNIT_LOG=info machine $node -n 5 --start-with 4 --restart 2; done
      control await 60 2 'has saved 5$'
      control await 60 1 'to need the spare'
      notify 0; ends 0 0; has 2 'has left with status 0'
      notify 1; ends 1 $3; ends 2 $3
      has 0 'restarting|has finished'
      [[ $2 == folder ]] || has 3 'is lost with them'
    )sh"},

    {.name = "c_tells_how_its_job_has_ended", .script = R"sh(
      trial() { logged job 60 -n 2 -- sh -c "leaving_teams $1 $2; echo status \$?"; }
      trial 0 0; has + 'status 75'; has + 'run me again'; has 0 'work is lost|status [12]'
      trial 1 0; has 1 'work is lost'; has 1 'status 1'; has 1 'status 0'
      trial 1 1; has 2 'status 0'; has 0 'work is lost|run me again'
    )sh"},

    {.name = "fortran_tells_that_its_job_must_run_again", .script = kLaunchers + R"sh(
      needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
      control gfortran -I"$build/fortran" "$here/until_notice.f90" -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran
      program=./a.out
      machine 0 -n 2
      control await 60 2 ^joined
      notify 0; ends 0 75; has 2 'run me again'
    )sh"},

    {.name = "failure_outranks_running_again", .script = R"sh(
      ranks() { logged job 60 -n 2 "${@:2}" -- sh -c "$1"; }
      ranks 'exit $((75 * SENNIT_JOB_RANK))' --restart 3; is $? 75; has 0 restarting
      ranks '[ $SENNIT_JOB_RANK = 0 ] && exit 75; sleep 1; exit 3'; is $? 3
      ranks '[ $SENNIT_JOB_RANK = 0 ] && exit 3; sleep 1; exit 75'; is $? 3
      ranks '[ $SENNIT_JOB_RANK = 0 ] && exit 75; exec sleep 100' --grace 1; is $? 143
    )sh"},

    {.name = "run_waits_for_slow_exits_of_unfinished_job", .script = kLaunchers + R"sh(
      echo 'saving_teams; status=$?; sleep $((3 * SENNIT_JOB_RANK)); exit $status' >slow; program='sh slow'
      machine 0 -n 2 --grace 1
      control await 60 1 'has saved 5$'
      kill -USR1 $(pid_of 0) $(pid_of 1)
      ends 0 75
    )sh"},

    // The first team waits in `finish`, and the second, on another machine, crashes or leaves with its state saved.
    {.name = "lost_team_needs_the_callers_word",
     .cases = {"cpp KILL", "python KILL", "cpp USR1"},
     .script = kLaunchers + R"sh(
      speak $1; NODES=2; signal=$2; export TEAM=1
      trial() {
        : >"$log"; FOLDER=$tmp/$1
        STEPS=5 machine 0 -n 2 --name $1
        machine 1 -n 2 --name $1
        control await 60 2 'has saved 5$'
        kill -$signal $(pid_of 1)
        ends 0 $2; wait
      }
      REDO=1 control trial farm 0
      trial own 1; has 0 'has finished'; has 1 'without the work of a team.*teams_redo_lost_work'
    )sh"},

    // The rank of the third machine crashes. Its restart is held up until the job has finished without it.
    {.name = "run_restarts_rank_of_finished_job", .script = kLaunchers + R"sh(
      NODES=3; export SENNIT_PEER_TIMEOUT=3s
      echo '[ $SENNIT_JOB_RESTARTS = 0 ] || until [ -e loaded ]; do sleep 0.05; done; exec runs_until_end shrinks' >late
      program='sh late'
      for node in 0 1 2; do machine $node -n 3 --start-with 3 --restart 3; done
      control await 60 3 ^pid
      kill -KILL $(pid_of 2)
      control await 60 1 'is in epoch 1'
      touch end; ends 0 0; ends 1 0
      touch loaded; ends 2 1
      has 1 'restarting it'
    )sh"},
};
