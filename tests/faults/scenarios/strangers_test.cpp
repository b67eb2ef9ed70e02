// An operation reaches only the process that it was meant for.
#include "scenario/scenario.hpp"

// PROVIDER [SECONDS_TO_JOIN]: two jobs share a key and a range of ports. All their ranks on one machine are killed,
// again and again. The range has the five ports for each rank that docs/network.md asks for.
static constexpr const char* kRestartsInRange = R"sh(
  export SENNIT_PROVIDERS=shm,$1
  # A send rightly waits for its receive while the rank's next life is joining at the same address.
  sends_end_in_time() {
    awk '$1 == "join" { joins[$2, $3] = joins[$2, $3] " " $4 " " $5 } $1 == "slow" { slow[$0] }
      END { for (line in slow) {
        split(line, send); took = send[5] - send[4]
        for (i = split(joins[send[2], send[3]], at); i > 0; i -= 2) {
          overlap = (at[i] < send[5] ? at[i] : send[5]) - (at[i - 1] > send[4] ? at[i - 1] : send[4])
          if (overlap > 0) took -= overlap
        }
        if (took > 11) { print line; exit 1 }
      } }' "$log"
  }
  trial() {
    export NETLAB=lab$2 SENNIT_PORT=$1
    lab 2
    : >"$log"
    for job in 1 3; do
      machines 2 2000$job 0 --name job$job-$2 -n 32 --keep-going --restart 9999 -- addressed_sends ${job}00 >>"$log" 2>errors
    done
    for ((round = 1; round <= $2; round++)); do
      must await $3 $((32 * round)) '^pid|WRONG'
      sleep 1.5
      all_right; must sends_end_in_time
      netlab on 1 kill -KILL $(for rank in {116..131} {316..331}; do pid_of $rank; done)
    done
    sleep 13
    must await $3 $((32 * round)) '^pid|WRONG'
    all_right; must sends_end_in_time
    netlab down
  }
  control trial 0 4 60
  trial 20000-20169 ${ROUNDS:-14} ${2:-60}
)sh";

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

    {.name = "restarts_swap_ports_in_range", .cases = {"udp", "tcp"}, .cores = 2, .script = kRestartsInRange},
    {.name = "restart_in_range_joins_late",
     .cases = {"tcp 5"},
     .cores = 2,
     .open = "It takes about 9 s",
     .script = kRestartsInRange},

    // The ranks of one machine crash, and that machine is given to another job with the same key and range of ports.
    {.name = "dead_ranks_sends_reach_next_job", .cores = 2, .script = R"sh(
      lab 3
      export SENNIT_PORT=20000-20099
      trial() {
        local launch=(timeout 60 "$sennit" run -n 32 --nodes 2 --keep-going)
        rm -f over; : >"$log"
        netlab on 0 "${launch[@]}" --name first-$1 --node-rank 0 --root h0:20001 -- offers_to_the_dead >>"$log" 2>errors &
        netlab on 1 "${launch[@]}" --name first-$1 --node-rank 1 --root h0:20001 -- offers_to_the_dead >/dev/null 2>&1
        for node in 0 1; do
          SENNIT_KEY=$2 netlab on $((2 - node)) "${launch[@]}" --name second-$1 --node-rank $node --root h2:20003 -- expects_nothing >>"$log" &
        done
        must await 60 32 '^joined'
        sleep 8
        must await 10 1 '^right|WRONG'
        touch over
        wait
        all_right
      }
      control trial control another-key-for-this-trial
      trial trial "$SENNIT_KEY"
    )sh"},

    {.name = "new_teams_message_has_no_sender", .cores = 2, .script = R"sh(
      trial() {
        export NETLAB=lab$1 SENNIT_LOG=off
        lab 4
        : >"$log"
        for host in 0 1 2 3; do netlab on $host mount -t tmpfs tmpfs /var/tmp; done
        machines 4 7000 0 -n 4 --restart 9999 -- prompt_servers $1 >>"$log" 2>errors
        await $2s 1 WRONG
        all_right
        netlab down
      }
      control trial 300 8
      trial 0 50
    )sh"},

    {.name = "lost_members_number_reaches_new_team", .script = R"sh(
      lab 2
      for host in 0 1; do netlab on $host mount -t tmpfs tmpfs /var/tmp; done
      SENNIT_PORT=20000-20019 machines 2 7000 0 -n 2 --restart 9999 -- slow_server >>"$log" 2>errors
      must await 400 60 '^right|WRONG'
      all_right
    )sh"},

    {.name = "job_refuses_peer_at_freed_rank", .script = "pair 60 -- service_at_freed_number; all_right"},
};
