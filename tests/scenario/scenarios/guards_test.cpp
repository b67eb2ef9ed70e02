// Guards against stalls end what hangs, and wait for what others keep from its core. The verdicts hold under any load.
#include "scenario/scenario.hpp"

namespace {

const std::string kTools = R"sh(
  spin='while :; do :; done'
  # What follows has one core, and a clock for which the rest of the scenario is other people's load.
  core=$(taskset -cp $$ | grep -oE '[0-9]+$')
  pin() { local self=$BASHPID; taskset -cp $core $self >/dev/null; }
  own_clock() { local self=$BASHPID; pin; GUARD_CLOCK=$tmp/clock$self; control guard-clock $self; }
  # ends STATUS COMMAND... sets `wall` and `processor` to the seconds that it took.
  ends() {
    local TIMEFORMAT='%R %U %S' times=$tmp/times$BASHPID user system
    { time "${@:2}" 2>/dev/null; } 2>$times
    is $? $1
    read -r wall user system < <(tail -n 1 $times)
    processor=$(awk "BEGIN { print $user + $system }")
    echo "${*:2}: $wall s, and $processor s of processor time"
  }
)sh";

}  // namespace

static const sennit::test::Scenarios kTable{
    // Each has a clock of its own. Only the polling of `within` ever waits for a core.
    {.name = "sleeping_hang_is_ended", .script = kTools + R"sh(
      trial() { own_clock; ends "$@"; holds $wall '>=' 20; holds $wall '<' 30; }
      deaf() { timeout -k 1 20 env --ignore-signal=TERM sleep 100; }
      family() { timeout 20 sh -c 'sleep 100 & sleep 100' | cat; return ${PIPESTATUS[0]}; }
      clockless() { GUARD_CLOCK=/nowhere timeout 20 sleep 100; }
      polling() { within 20 eval 'sleep 1; false'; }
      together trial '124 timeout 20 sleep 100' '137 timeout -s KILL 20 sleep 100' '137 deaf' '124 family' '124 clockless' '1 polling'
    )sh"},

    // The spinners get the 20 s of the core that an idle machine would give them, however they crowd each other.
    {.name = "spinning_hang_is_ended", .cases = {"1", "4"}, .script = kTools + R"sh(
      spinners() { timeout 20 bash -c "trap wait TERM; for _ in {1..$1}; do $spin & done; wait"; }
      (own_clock; ends 124 spinners $1; holds $wall '>=' 20; holds $processor '<' 23)
    )sh"},

    // The work takes 6 s of a core that it shares with three others.
    {.name = "starved_job_is_awaited", .script = kTools + R"sh(
      for _ in 1 2 3; do taskset -c $core sh -c "$spin" & done
      work='import time
while time.process_time() < 6: pass
open("done", "w")'
      trial() {
        case $1 in
          timeout) ends 0 timeout 20 "$python" -c "$work"; holds $wall '>' 20 ;;
          within) ends 0 within 20 test -e done; holds $wall '>' 20 ;;
          verdict) ends $2 "${@:3}"; must test ! -e done ;;
        esac
      }
      (own_clock; together trial timeout within verdict\ {'124 timeout '{19,20s}' sleep 100','1 within '{19,20s}' test -e done'})
    )sh"},

    {.name = "guard_is_gnu_timeout", .script = R"sh(
      timeout 20 sh -c 'exit 7'; is $? 7
      is "$(echo input | timeout -k 3 20 cat)" input
      timeout 20 sh -c 'echo $PPID >parent; exec sleep 100' &
      control within 20 test -s parent
      is "$(<parent) $(readlink /proc/$!/exe) $(pgrep -cP $!)" "$! /usr/bin/timeout 1"
      kill $!; wait $!; is $? 143
      must within 20 eval '! pgrep -x -r R,S timeout'
    )sh"},
};
