// `sennit run` leaves nothing behind, and a job does not depend on its output.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A rank fails, and its program file is empty when it is to be restarted, as during a copy. It has failed for good.
    {.name = "empty_program_counts_as_success", .cases = {"missing", "empty"}, .script = R"sh(
      printf '#!/bin/sh\ntouch started; until [ -e replaced ]; do sleep 0.05; done; exit 3\n' >program && chmod +x program
      sennit run -n 1 --restart 1 -- $tmp/program &
      control within 60 test -e started
      rm program
      [[ $1 == missing ]] || install -m 755 /dev/null program
      touch replaced
      wait $!; is $? 3
    )sh"},

    // SIGKILL by name or command line reaches the guard as well as the launcher. The ranks must end all the same.
    {.name = "ranks_outlive_launcher_and_guard", .cases = {"launcher", "both"}, .script = R"sh(
      "$sennit" run -n 2 -- sleep 60 &
      both_run() { (($(pgrep -cP $1 -x sleep) == 2)); }
      control within 30 both_run $!
      ranks=$(pgrep -P $! -x sleep)
      [[ $1 == launcher ]] || matched=$(pgrep -P $! -f 'sennit run')
      kill -KILL $! $matched
      sleep 3
      for rank in $ranks; do has 0 '^State:.[RST]' /proc/$rank/status; done
    )sh"},

    // The ranks are `timeout 1h program`. GNU timeout, like setsid or a shell with job control, makes a process group
    // of its own.
    {.name = "ranks_outlive_their_launcher", .cases = {"TERM", "KILL"}, .script = R"sh(
      sennit run -n 2 -- timeout 1h sh -c 'echo $$ >>pids; exec sleep 60' &
      control await 10 2 . pids
      kill -$1 $!
      wait $!
      sleep 3
      for pid in $(<pids); do has 0 '^State:.[RS]' /proc/$pid/status; done
    )sh"},

    // The disk that takes SENNIT_TRACE fills up. A job that survives failures must still survive one crash.
    {.name = "full_trace_disk_kills_survivors", .cases = {"500m", "300k"}, .script = R"sh(
      control mount --mkdir -t tmpfs -o size=$1 tmpfs disk
      SENNIT_TRACE=$tmp/disk/trace.json job 40 -n 4 --restart 3 --grace 2 -- stepper recover 2000 200 2>errors &
      control kill -KILL "$(within 20 grep -s . pid2)"
      sleep 3; touch stop; wait
      has 4 finished
    )sh"},

    // Whoever read the job's standard error has gone (a dropped ssh, a dead logger). The program writes nothing there.
    // One rank crashes.
    {.name = "log_without_reader_kills_survivors", .cases = {"cat", "true"}, .script = R"sh(
      lab 4
      for host in 0 1 2 3; do
        netlab on $host env --default-signal=PIPE timeout 30 sennit run -n 4 --nodes 4 --node-rank $host \
          --root h0:7000 --restart 3 -- stepper recover 2000 200 |& $1 >/dev/null &
      done
      control netlab on 2 kill -KILL "$(within 20 grep -s . pid2)"
      sleep 3; touch stop; wait
      has 4 finished; has 0 error
    )sh"},

    // 8 ranks on 4 machines, with default settings. The program prints nothing. Machine 0's terminal takes no output
    // (Ctrl-S), and then a rank of machine 3 is killed.
    {.name = "stalled_log_stops_recovery", .cases = {"nothing", "hold0"}, .script = R"sh(
      lab 4
      for host in 0 1 2 3; do
        netlab on $host timeout 60 "$python" "$here/terminal.py" hold$host \
          sennit run -n 8 --nodes 4 --node-rank $host --root h0:7000 --restart 1 -- stepper data 20000 10 2>>errors &
      done
      within 20 test -s pid7
      touch $1
      sleep 0.5
      control netlab on 3 kill -KILL $(<proc7)
      must await 20s 8 restored
    )sh"},
};
