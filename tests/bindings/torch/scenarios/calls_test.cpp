// torch's calls end as they do with gloo, or with the true reason.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "torch_barrier_overtakes", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 40 3 barrier_for_waits.py $1; has 3 'wrong 0 of 40 sums, 0 of 10'; }
      control trial gloo
      trial sennit
    )sh"},

    {.name = "torch_ctrl_c_becomes_runtime_error", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 30 2 ctrl_c_in_backward.py $1; has + 'saved the model'; }
      control trial before
      trial within
    )sh"},

    // A queue of the default depth holds 32,768 sends.
    {.name = "torch_isend_limit", .versions = {kDebian, kLatestTorch}, .cores = kOwnCores, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 40 2 many_isends.py $1; has + '^all arrived'; }
      control trial 30000
      trial 40000
    )sh"},

    {.name = "torch_second_init_ignores_rank", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 60 3 reversed_ranks.py $1 $tmp/$1.store; has 3 "$2"; }
      control trial first 'gathered \[0, 1, 2\], and rank 0 gave 0'
      trial second 'refused: .*must number all ranks as'
    )sh"},

    {.name = "torch_async_sparse_sum_blocks", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 60 2 overlapping_calls.py "$@"; has 2 '^result 6.0'; }
      control each trial "gloo sparse" "sennit dense"
      trial sennit sparse
    )sh"},

    {.name = "torch_callback_waits_for_ever", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 60 2 overlapping_calls.py "$@"; has 2 '^result 6.0'; }
      control each trial "gloo one_group" "sennit two_groups"
      trial sennit one_group
    )sh"},

    {.name = "torch_failed_exit_passes_for_finished", .cores = 2, .script = R"sh(
      . "$here/torch.sh"
      lab 3
      for delay in 0 2; do
        for rank in 0 1 2; do by_variables $rank $rank 3 h0 2950$delay 90 crashing_worker.py $delay $tmp/verdict$delay exit &>>$log & done
      done
      wait
      has 2 '^PeerFailed.*peer 1 ' verdict*
    )sh"},

    // Only rank 2 knows that rank 1 has finished, and it is cut off as rank 0 begins to ask.
    {.name = "torch_outage_hides_finished_rank", .cases = {"2.2", "3.7"}, .script = R"sh(
      . "$here/torch.sh"
      lab 3
      for rank in 0 1 2; do by_variables $rank $rank 3 h0 29500 120 lone_workers.py silent &>>$log & done
      control await 100 1 ^waits
      sleep $1; netlab cut 2; sleep 2.8; netlab heal
      wait
      has 1 'a result from rank 2'
    )sh"},

    // The only other rank is killed.
    {.name = "torch_polled_receive_never_fails", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { is "$(job 40 -n 2 --keep-going -- "$python" "$here/polled_receive.py" $1)" 'ended*'; }
      control trial named
      trial any
    )sh"},

    // A rank dies of an exception. A `recv` from any rank must fail, and not wait for its timeout.
    {.name = "torch_crashed_rank_passes_for_finished", .cores = kOwnCores, .script = R"sh(
      . "$here/torch.sh"
      lab 3
      port=29500
      start() {  # HOSTS DELAY [forked]
        ((++port))
        for rank in 0 1 2; do
          by_variables $((rank % $1)) $rank 3 h0 $port 90 crashing_worker.py $2 "$tmp/verdict $*" "${@:3}" >>"$log" 2>&1 &
        done
      }
      start 1 0; start 1 2 forked; start 3 0; start 3 2
      wait
      has 4 '^PeerFailed.*peer 1 ' verdict*
    )sh"},

    {.name = "torch_finished_worker_fails_recv", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 40 3 finishing_workers.py $1; has + 'results from \[1, 2\]'; }
      control trial gloo
      trial sennit
    )sh"},

    // Here and in the next, each rank is alone on its host, so nobody is left there to say how it ended.
    {.name = "torch_finished_lone_worker_fails_recv", .script = R"sh(
      . "$here/torch.sh"
      lab 3
      port=29500
      for way in any named; do
        ((++port))
        for rank in 0 1 2; do by_variables $rank $rank 3 "$(netlab addr 0)" $port 90 lone_workers.py $way >$way.$rank 2>&1 & done
      done
      wait
      for way in any named; do has + 'a result from rank 2' $way.0; done
    )sh"},

    {.name = "torch_unmet_worker_fails_recv", .cores = kOwnCores, .script = R"sh(
      . "$here/torch.sh"
      lab 13
      start() {  # FIRST-HOST RANKS SCRIPT ARGUMENT
        for ((rank = 0; rank < $2; ++rank)); do
          by_variables $(($1 + rank)) $rank $2 "$(netlab addr $1)" 29500 120 $3 $4 >$4.$rank 2>&1 &
        done
      }
      start 0 3 lone_workers.py silent
      start 3 5 relaying_workers.py finishes
      start 8 5 relaying_workers.py dies
      wait
      has + 'a result from rank 2' silent.0
      has + 'a result from rank 4' finishes.0
      has + 'PeerFailed.*peer 1 .*peer_unreachable' dies.0
    )sh"},

    // One machine after another is cut off. A `recv` from any rank must fail in time for the first, whatever follows.
    {.name = "torch_inquiries_put_error_off", .cores = kOwnCores, .script = R"sh(
      . "$here/torch.sh"
      lab 16
      for rank in {15..0}; do by_variables $rank $rank 16 h0 29500 120 sleeping_workers.py "$tmp" >$rank.out 2>&1 & done
      within 100 test -e waits
      sleep 2
      netlab cut 1
      began=$EPOCHREALTIME
      sleep 2.5
      for rank in {2..15}; do sleep 0.4 && netlab cut $rank; done
      wait $!
      took=$(awk -v began="$began" '/^[0-9.]+$/ { print $1 - began }' 0.out)
      holds "$took" '>' 0
      holds "$took" '<' 10.5  # The receive looks at its watches twice a second.
    )sh"},

    {.name = "torch_all_to_all_ignores_shapes", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { ranks 100 2 other_shapes.py $1; has 2 '^rank . has'; grep '^rank . has' $log | sort >$1; }
      control trial gloo
      trial sennit
      must diff gloo sennit
    )sh"},
};

}  // namespace sennit::test
