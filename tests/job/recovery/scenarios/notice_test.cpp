// Ranks that are told to leave.
#include "scenario/scenario.hpp"

constexpr const char* kSecondNotice = R"sh(
      lab 2 clean
      trial() {
        log=$tmp/log-$1
        for host in 0 1; do
          STOP=never WAIT_SECONDS=$1 netlab on $host "$sennit" run --name waits-$1 --nodes 2 --node-rank $host \
            --root h0:$((7000 + $1)) -n 4 --notice USR1 -- elastic_rank >>"$log" 2>&1 &
        done
        control await 40 4 'epoch 0 part'
        netlab on 1 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        control await 40 2 'left at step'
        netlab on 0 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        await $2 4 'left at step'
        has 4 'left at step'
        wait
      }
      control trial 0 40
      trial "$@"
    )sh";

static const sennit::test::Scenarios kTable{
    {.name = "second_notice_outwaits_replacements", .cases = {"600 5"}, .seconds = 10, .script = kSecondNotice},
    {.name = "second_notice_outlasts_endless_wait",
     .cases = {"-1 12"},
     .seconds = 17,
     .open = "A rank that gets notice while `recover` waits without end never leaves, unless the state is on disk",
     .script = kSecondNotice},
};
