#include "scenario/scenario.hpp"

// ranks VERSION ENDING: starts both on two hosts, and waits for rank 0. `other` is rank 1's process.
static const std::string kRanks = R"sh(
  rank() { netlab on $1 proxy "$build/lib/libnccl-net-sennit.so" $2 $1 $3 >>"$log" 2>&1; }
  ranks() { rank 1 "$@" & other=$!; rank 0 "$@"; }
)sh";

static const std::string kEarlyLoss = kRanks + R"sh(
  lab 2
  ranks $1 $2 &
  control await 60 1 leaving
  is_lost() { ! netlab on 1 pgrep -r D,R,S -x proxy; }
  control within 10 is_lost
  touch lost
  await 30 1 '^error 6 after' || fail "rank 0 still waits"
  holds "$(awk '/^error/ { print $4 }' "$log")" '<=' 10
)sh";

static const std::string kLastSend = kRanks + R"sh(
  lab 2
  last_send() {
    : >"$log"; rm -f lost handle.*
    ranks 12 $1 &
    control await 60 2 ready
    control netlab on 0 nft 'add table inet trial; add chain inet trial in { type filter hook input priority 0; policy drop; }'
    touch lost
    control await 4 1 leaving
    sleep 0.2
    netlab on 0 nft delete table inet trial
    await 30 1 'exact|error'
    has 1 exact
  }
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "every_byte_arrives",
     .cases = {"9 lossy", "10 lossy", "11 lossy", "12 lossy", "12 clean"},
     .cores = 2,
     .script = kRanks + R"sh(
      lab 2 $2
      ranks $1 close; wait $other
      has 2 exact
    )sh"},
    {.name = "short_cut_fails_nothing", .cores = 2, .script = kRanks + R"sh(
      lab 2 wire
      ranks 12 close &
      control await 60 1 watched
      netlab cut 1; sleep 4; netlab heal
      await 120 2 'exact|error|WRONG'
      has 2 exact
    )sh"},
    {.name = "lost_peer_is_reported", .cases = {"12 stop", "9 kill"}, .cores = 2, .script = kRanks + R"sh(
      lab 2
      ranks $1 $2
      has 1 '^error 6 after'
      holds "$(awk '/^error/ { print $4 }' "$log")" '<=' 10
    )sh"},
    {.name = "proven_exit_is_a_remote_error", .cores = 2, .script = kRanks + R"sh(
      netlab() { "${@:3}"; }  # On one machine, an exit is proved at once.
      SENNIT_INTERFACE=lo ranks 12 kill
      has 1 '^error 6 after'
    )sh"},
    {.name = "abort_takes_memory_back", .cases = {"10", "12"}, .cores = 2, .script = kRanks + R"sh(
      lab 2
      ranks $1 abort; wait $other
      has 1 exact; has 1 '^error 6'; has 0 WRONG
    )sh"},
    {.name = "long_message_is_a_usage_error", .cores = 2, .script = kRanks + R"sh(
      lab 2
      ranks 12 short
      has + '^error 5'; has + 'the ranks disagree'; has 0 'exact|WRONG'
    )sh"},
    {.name = "wrong_setting_is_named", .cases = {"9", "12"}, .script = R"sh(
      SENNIT_PROVIDERS=pigeon logged proxy "$build/lib/libnccl-net-sennit.so" $1 0 close
      has 1 'NET/Sennit: .*pigeon'; has 1 '^error 2'
    )sh"},
    {.name = "nccl_accept_outlasts_lost_rank", .cases = {"12 stop_early", "9 kill_early"}, .script = kEarlyLoss},
    {.name = "nccl_exit_fails_delivered_send", .cores = 2, .script = kLastSend + "last_send exit"},
    {.name = "nccl_abrupt_exit_fails_delivered_send",
     .cores = 2,
     .open = "A send that was received fails",
     .script = kLastSend + "control last_send exit; last_send _exit"},
    // Its control is nccl_accept_outlasts_lost_rank.
    {.name = "nccl_listener_outlasts_lost_rank",
     .cases = {"12 kill_sender"},
     .open = "A rank that only accepts still waits",
     .script = kEarlyLoss},
};
