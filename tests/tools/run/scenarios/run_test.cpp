// The options, signals and statuses of `sennit run`.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // `timeout` signals its child, and then its process group. Here the second signal surely comes after the first.
    {.name = "timeout_kills_ranks_at_once", .script = R"sh(
      sennit run -n 2 -- bash -c 'trap "kill $PPID; sleep 0.3; echo result; exit" TERM; echo up; sleep 60 & wait' >$log &
      control await 20 2 up
      kill $!; wait $!; is $? 143
      has 2 result
    )sh"},

    {.name = "run_obeys_ignored_ctrl_c", .script = R"sh(
      echo 'echo ready; until [ -e typed ]; do sleep 0.1; done; sleep 3; echo finished' >rank
      must py 60 ctrl_c.py 'trap : INT; nohup sennit run -n 1 -- sh rank >log & tail -f log; touch typed; wait $!'
      has 1 finished
      py 60 ctrl_c.py 'exec sennit run -n 1 -- sh -c "echo ready; sleep 50"'; is $? 130
    )sh"},

    {.name = "ctrl_c_runs_rest_of_script", .cases = {"run -n 2 --", "mpirun --allow-run-as-root -n 1"}, .script = R"sh(
      [[ $1 == run ]] || needs mpirun command -v mpirun
      echo '"$@" sh -c "echo ready; exec sleep 50"; touch went-on' >script
      trial() { py 60 ctrl_c.py "exec bash script $*"; is $? 130; must test ! -e went-on; }
      control trial
      trial sennit "$@"
    )sh"},

    {.name = "run_reports_bystanders_status", .cases = {"return", "exit", "_exit"}, .script = R"sh(
      for _ in {1..30}; do
        logged job 30 -n 4 -- first_to_fail $1; is $? 42
        has 1 'rank 3 exited with status 42'
      done
    )sh"},

    {.name = "run_kills_ranks_log_filters", .script = R"sh(
      must job 20 -n 2 -- bash -c 'exec seq 1000 > >(sleep 0.3; gzip >$SENNIT_JOB_RANK.gz)'
      is "$(zcat ?.gz | wc -l)" 2000
      must logged job 20 -n 2 -- sh -c 'sleep 100 &'
      has 1 'killing 2 processes'; is "$(pgrep -xc sleep)" 0
    )sh"},

    {.name = "grace_ends_recovered_job", .script = R"sh(
      trial() { logged job 60 --grace 4 "${@:3}" -- crashes_once $2; is $? 137; has $1 ^finished; }
      together trial "3 0 --name spare -n 4 --start-with 3" "6 3 --name teams -n 7 --start-with 6" "0 3 --name no-spare -n 6"
    )sh"},

    // The rank writes its record as the library of c69290e7 does, with its incarnation first.
    {.name = "new_launcher_never_restarts_old_ranks", .script = R"sh(
      must job 20 -n 1 --restart 1 -- bash -c \
        '((SENNIT_JOB_RESTARTS)) || { { printf 12345678; head -c 4087 /dev/zero; printf "\1"; } >&${SENNIT_JOB_RECORD%% *}; exit 1; }'
    )sh"},

    {.name = "run_misreads_shm_as_typed", .script = R"sh(
      for typed in SHM shm, 'shm ' '"shm"' '"shm,tcp"'; do must logged job 20 -n 2 --providers "$typed" -- sennit night --steps 1; done
      SENNIT_PROVIDERS=SHM must logged job 20 -n 2 -- sennit night --steps 1
    )sh"},

    {.name = "run_takes_bad_numbers", .script = R"sh(
      for typed in +010 ' 010' $'010\r'; do must logged job 20 -n "$typed" -- printenv SENNIT_JOB_SIZE; has 10 '^10$'; done
      refuses() { logged job 20 -n 1 "$@" -- echo started; has 0 started; has 1 "^$1"; }
      refuses --restart -1; refuses --grace nan; refuses --grace ''; refuses --node-rank ''
    )sh"},

    {.name = "no_unlisted_peers_stops_join", .cases = {"", "--survive"}, .script = R"sh(
      SENNIT_UNLISTED_PEERS=0 must logged job 30 -n 4 -- sennit night --steps 1 $1
    )sh"},

    {.name = "ipv6_root_beside_ipv4_interface", .script = R"sh(
      needs IPv6 grep -q lo /proc/net/if_inet6
      trial() { SENNIT_INTERFACE=$2 logged job 20 -n 2 --nodes 2 --node-rank $1 --root $3:7000 -- sennit night; has + 'which is IPv6'; }
      set -f
      together trial {0,1}" "{"127.0.0.1 [::1]","::1 127.0.0.1"}
    )sh"},
};
