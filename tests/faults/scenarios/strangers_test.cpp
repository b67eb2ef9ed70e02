// An operation reaches only the process that it was meant for.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Whoever has taken a rank's port does not pass for that rank.
    {.name = "dead_ranks_sends_reach_another_job", .cases = {"shm", "udp", "tcp"}, .script = R"sh(
      pair 60 --providers $1 -- stranger_at_ranks_port
      all_right
    )sh"},

    {.name = "dead_peers_sends_reach_another_runtime", .cases = {"shm", "udp", "tcp"}, .script = R"sh(
      SENNIT_PROVIDERS=$1 must logged stranger_at_named_port
      all_right
    )sh"},

    // Two jobs share a key and a range of ports. All their ranks on one machine are killed, again and again.
    {.name = "restarts_swap_ports_in_range", .cases = {"udp", "tcp"}, .seconds = 30, .cores = 2, .script = R"sh(
      lab 2
      export SENNIT_PROVIDERS=shm,$1 SENNIT_PORT=20000-20099
      for job in 1 3; do
        machines 2 2000$job 0 --name job$job -n 16 --keep-going --restart 9999 -- addressed_sends ${job}00 >>"$log" 2>errors
      done
      for ((round = 1; round <= ${ROUNDS:-10}; round++)); do
        must await 60 $((16 * round)) '^pid|WRONG'
        sleep 1
        all_right
        netlab on 1 kill -KILL $(for rank in {108..115} {308..315}; do pid_of $rank; done)
      done
    )sh"},

    // This is the test of new_teams_message_has_no_sender too.
    {.name = "lost_members_number_reaches_new_team", .seconds = 30, .script = R"sh(
      lab 2
      for host in 0 1; do netlab on $host mount -t tmpfs tmpfs /var/tmp; done
      SENNIT_PORT=20000-20019 machines 2 7000 0 -n 2 --restart 9999 -- slow_server >>"$log" 2>errors
      must await 400 60 '^right|WRONG'
      all_right
    )sh"},

    {.name = "job_refuses_peer_at_freed_rank", .script = "pair 60 -- service_at_freed_number; all_right"},
};
