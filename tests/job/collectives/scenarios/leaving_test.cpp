// A rank that leaves after its last call fails no call of another.
#include "scenario/scenario.hpp"

// Only the root's machine loses packets.
static const std::string kScatterAndExit = R"sh(
  lab 2 wire
  for port in {7001..7024}; do
    for host in 0 1; do
      SENNIT_INTERFACE=eth0 SENNIT_INJECT_LOSS=$((host * 15)) netlab on $host timeout 40 \
        sennit run -n 6 --nodes 2 --node-rank $host --root h0:$port -- scatter_and_exit "$@" &>>$log &
    done
    sleep 0.25
  done
  wait
  has 0 FAILED; has 24 '^done$'
)sh";

static const sennit::test::Scenarios kTable{
    // A rank that leaves by _exit after Job::barrier fails nobody, also if the others' earlier call is asynchronous.
    {.name = "barrier_forgets_earlier_sends",
     .cases = {"close world", "wait world", "overlap world"},
     .script = kScatterAndExit},

    // The trial of barrier_forgets_earlier_sends, with the scatter in a group other than the world.
    {.name = "barrier_forgets_other_groups",
     .cases = {"close other", "wait other", "overlap other"},
     .script = kScatterAndExit},

    // Ranks that `_exit` after `job.barrier()` must not make the barrier of a slower rank fail. To make a lost last ACK
    // likely, 70% of the shortest packets are dropped.
    {.name = "exit_after_barrier_fails_others", .cases = {"control", "data"}, .cores = 2, .script = R"sh(
      lab 4 wire
      control ip netns exec lab-switch nft "add rule bridge lab cut ip length <= 100 numgen random mod 100 lt 70 drop"
      for port in {7010..7089}; do
        SENNIT_KEY=key-$port SENNIT_INTERFACE=eth0 machines 4 $port 40 -n 8 -- barrier_and_exit $1 >>$log
        sleep 0.1
      done
      wait
      has 0 ^FAILED; has 640 ^done
    )sh"},

    // A rank may exit at once after `finish`. The calls that it has ended must succeed on the others, also under loss.
    {.name = "exit_after_finish_fails_call", .script = R"sh(
      export SENNIT_PROVIDERS=udp SENNIT_INJECT_LOSS=20
      for _ in {1..20}; do
        job 60 -n 2 -- bash -c 'SENNIT_INTERFACE=127.0.0.$((1 + SENNIT_JOB_RANK)) exec finish_and_exit' &>>$log
      done
      has 40 ' failed$'; has 40 '^0 failed$'
    )sh"},

    // When one rank's operation throws, every other rank's error must be `revoked`, and name that rank.
    {.name = "leaver_is_blamed",
     .cases = {"stay 20", "leave 400"},
     .cores = 2,
     .script = "for _ in $(seq $2); do logged job 40 -n 7 --providers udp -- throwing_sum $1; has 7 ^told; done"},
};
