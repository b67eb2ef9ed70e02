// The back end of PyTorch 2's dispatcher, and what is built on it.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "parallelism",
     .cases = {"sennit", "cpu:sennit,cuda:gloo"},
     .versions = {kLatestTorch},
     .cores = kOwnCores,
     .script = R"sh(
      . "$here/torch.sh"
      BACKEND=$1 ranks 550 4 ../parallelism.py
    )sh"},

    {.name = "uneven_commits_hang", .script = R"sh(
      . "$here/torch.sh"
      cat >rank.py <<'END'
import sys, torch, sennit.torch
def train(state):
    for _ in state.steps(3, every=1 if torch.distributed.get_rank() < int(sys.argv[1]) else 3):
        torch.distributed.all_reduce(torch.ones(1))
sennit.torch.survive(train, sennit.torch.State())
END
      control logged job 60 -n 2 -- "$python" rank.py 2
      source $project/tests/bindings/torch/paced/paced.sh
      paced logged job 60 -n 2 -- "$python" rank.py 1
      has + 'Error.*commit'
    )sh"},

    {.name = "torchs_own_tests", .versions = {kLatestTorch}, .cores = 2, .script = R"sh(
      . "$here/torch.sh"
      "$python" -W ignore "$here/torchs_tests.py"
    )sh"},

    // These are the programs that ../torch_test.cpp runs with Debian's torch.
    {.name = "calls_and_training", .versions = {kLatestTorch}, .cores = 2, .script = R"sh(
      . "$here/torch.sh"
      trial() { SENNIT_INJECT_LOSS=1 SENNIT_PROVIDERS=$1 ranks 200 3 ../calls.py; }
      each trial shm udp
      ranks 200 2 ../ddp.py && ranks 200 1 ../signals.py
    )sh"},

    {.name = "signal_breaks_first_future", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      ranks 200 1 ../first_future.py
    )sh"},

    {.name = "waits_end_with_the_true_reason", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() { logged job 100 -n 3 --keep-going -- "$python" "$here/../waits.py" "${@:2}"; has $1 '^ok '; }
      each trial "2 death" "2 death file://$tmp/store" "3 revocation"
      logged job 100 -n 4 --keep-going -- "$python" "$here/../dying.py"
      has 3 'was told: .*(rank|peer) 3'
    )sh"},

    {.name = "starts_in_every_way", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      starts() { logged timeout 100 "$@" || fail "$*"; has 2 '^ok '; }
      starts "$sennit" run -n 2 -- "$python" "$here/../starting.py" 2
      starts "$python" -m torch.distributed.run --nproc_per_node 2 "$here/../starting.py" 1
      starts "$python" "$here/../starting.py" 2 file://$tmp/store
    )sh"},

    {.name = "works_without_a_compiler", .versions = {kLatestTorch}, .cores = kOwnCores, .script = R"sh(
      . "$here/torch.sh"
      control publish ../parallelism.py
      rm -rf public/sennit/torch/__pycache__
      export CXX=absent XDG_CACHE_HOME=$tmp/cache LD_LIBRARY_PATH=$tmp/public
      logged job 500 -n 4 -- "$python" public/parallelism.py -k sharded -k tensor_parallel -k pipelines -k checkpoint || exit
      has 4 "there is no compiler 'absent'"
    )sh"},

    // In the first attempt, that rank crashes before or after `init_process_group`.
    {.name = "torchrun_restart_joins_dead_root", .cases = {"0", "1"}, .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      trial() {
        must logged timeout 150 "$python" -m torch.distributed.run --nproc_per_node 2 --max-restarts 1 \
          --master-addr 127.0.0.1 --master-port $3 "$here/early_crash.py" $1 $2
        has 2 '^attempt 1 has the sum 2.0'
      }
      control trial $1 after 29511
      trial $1 before 29512
    )sh"},

    {.name = "torch_cache_trusts_shared_parent", .script = R"sh(
      . "$here/torch.sh"
      uses() {
        must logged env XDG_CACHE_HOME=$tmp/$1/cache "$python" -c 'from sennit.torch import _extension; print(*_extension._folders())'
        has $2 " $tmp/[a-z]*/cache/sennit "
      }
      umask 022
      mkdir own theirs && chown 64001 theirs && mkdir -m 777 open && mkdir -m 775 group && mkdir -m 1777 sticky && ln -s open link
      control each uses "own 1" "sticky 1"
      each uses {theirs,open,group,link}" 0"
    )sh"},

    {.name = "import_patches_nothing", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      "$python" "$here/untouched.py"
    )sh"},

    {.name = "torch2_group_has_no_name", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      timeout 60 "$python" "$here/one_rank.py" mesh
    )sh"},

    {.name = "torch213_all_gather_fails", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      timeout 60 "$python" "$here/one_rank.py" gather
    )sh"},

    {.name = "wrapper_tensor_crashes", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      ranks 60 2 wrapper_tensor.py
    )sh"},

    {.name = "signal_in_backward_changes_type", .versions = {kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      ranks 120 1 interrupted_steps.py
      has 1 '^100 kept their type'
    )sh"},
};

}  // namespace sennit::test
