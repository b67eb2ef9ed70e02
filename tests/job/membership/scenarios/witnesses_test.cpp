// A job goes on without a majority if the launcher has seen the lost ranks exit.
#include "scenario/scenario.hpp"

// For jobs of the program `rank` on two machines.
static const std::string kTwoMachines = R"sh(
  lab 2
  kill_ranks_of() { kill -KILL $(pgrep $2 rank -P "$(pgrep -P ${launchers[$1]})"); }
  all_finish() {  # SECONDS RANKS
    await $1s $2 '^(finished|error)'
    for node in 0 1; do kill $(pgrep -P ${launchers[node]}) 2>/dev/null; done
    wait "${launchers[@]}"
    has $2 ^finished
  }
)sh";
static const std::string kDistantExit = R"sh(
  lab 2 wire
  trial() {  # taken|free PORT [WHAT_HAPPENS_MEANWHILE]
    mkdir $1 && cd $1
    launch=(sennit run -n 6 --nodes 2 --root h0:$2 --restart 1) rank=("$python" "$here/victim.py" far)
    $3 &
    netlab on 1 timeout 25s "${launch[@]}" --node-rank 1 -- "${rank[@]}" &>>out &
    netlab on 0 "$python" "$here/take_ports.py" $1 far "${launch[@]}" --node-rank 0 -- "${rank[@]}" &>>out
    wait
    has 6 '^finished$' out
  }
)sh";

static const sennit::test::Scenarios kTable{
    // The ranks of one machine are killed by their program's name, `rank`, as `pkill -9 rank` would. They must be
    // restarted.
    {.name = "guard_is_killed_with_ranks", .cases = {"--exact", ""}, .script = kTwoMachines + R"sh(
      machines 2 7000 0 -n 2 --restart 1 -- rank 1 &>>$log
      control await 20 2 ^waiting
      sleep 1
      kill_ranks_of 1 $1
      all_finish 20 2
    )sh"},

    // So many ranks survive the loss of half, under that `ulimit -n`. The last case has more on a machine than a
    // quarter of the soft limit.
    {.name = "many_exits_overflow_witness",
     .cases = {"256 8192", "256 1024", "80 128:8192 cut"},
     .cores = sennit::test::kWholeMachine,
     .script = kTwoMachines + R"sh(
      prlimit --pid $$ --nofile=$2
      machines 2 7000 0 -n $1 --restart 1 -- rank 1 >>$log 2>errors
      control await 60 $1 ^waiting
      sleep 2
      [[ -z $3 ]] || netlab cut 0
      kill_ranks_of 0 --exact
      [[ -z $3 ]] || { sleep 2; netlab heal; }
      all_finish 45 $1
    )sh"},

    // A long-lived process with the key holds the last words of jobs that ended over a minute ago. It ends just after
    // another job, under `ulimit -n 1024`, has lost that machine's ranks in a cut of 4 s. The old words must give way.
    // That job's launcher came by `--join`: one that hosts the server has a second witness, which hides the bug.
    {.name = "inherited_words_evict_new_ones", .script = kTwoMachines + R"sh(
      SENNIT_JOB_NAME=bystander "$netlab" on 0 sennit run -n 1 -- sleep 500 & bystander=$!
      sleep 1
      for name in {1..10}; do SENNIT_JOB_NAME=$name control netlab on 0 sennit run -n 30 -- finish_at_once; sleep 0.5; done
      sleep 62
      launch() {
        prlimit --nofile=1024 "$netlab" on $1 sennit run -n 4 --nodes 2 --node-rank "$@" -- rank 2 >>$log &
        launchers[$1]=$!
      }
      trial() {
        : >$log
        SENNIT_JOB_NAME=$2
        for node in 0 1; do launch $node --root h0:$1; done
        control await 30 4 ^waiting
        kill_ranks_of 0 --exact
        wait ${launchers[0]}
        launch 0 --join h1:$1 --restart 1
        control await 30 8 ^waiting
        sleep 1
        netlab cut 0
        kill_ranks_of 0 --exact
        sleep 1
        [[ $2 == stays ]] || kill $(pgrep -P $bystander)
        sleep 3
        netlab heal
        all_finish 30 4
      }
      each trial "7000 stays" "7001 ends"
    )sh"},

    // One rank of two is killed, and another program gets its ports before the launcher looks at them.
    {.name = "taken_port_hides_exit", .cases = {"free", "taken"}, .script = R"sh(
      logged "$python" "$here/take_ports.py" $1 near sennit run -n 2 --restart 1 -- "$python" "$here/victim.py" near
      has 2 '^finished$'
    )sh"},

    // All ranks of the first machine of two are killed, and another program gets their ports before the launcher looks
    // at them.
    {.name = "taken_port_hides_distant_exit", .cases = {"free", "taken"}, .script = kDistantExit + "trial $1 7000"},

    // The trial of taken_port_hides_distant_exit, with a cut of 4 s during which the ranks are killed.
    {.name = "taken_port_notices_are_lost", .script = kDistantExit + R"sh(
      outage() { within 100 test -e pid0; sleep 0.5; netlab cut 0 1; sleep 4; netlab heal; }
      SENNIT_JOB_NAME=control control trial free 7000 outage
      trial taken 7001 outage
    )sh"},
};
