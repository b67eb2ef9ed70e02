// What `sennit.torch.survive` outlives, and what it refuses.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "random_kills_leave_every_bit",
     .versions = {kDebian, kLatestTorch},
     .cores = 3,
     .script = "source $here/random_kills.sh ddp 100"},
    {.name = "random_kills_leave_every_bit_of_unwaited_commits",
     .cores = 3,
     .script = "source $here/random_kills.sh unwaited 10"},
    {.name = "random_kills_leave_every_bit_of_fsdp",
     .versions = {kLatestTorch},
     .cores = 3,
     .script = "source $here/random_kills.sh fsdp 20"},
    {.name = "survive_breaks_fullgraph", .versions = {kLatestTorch}, .cores = 2, .script = R"sh(
      source $here/compare.sh
      logged compare layers "compiled 1"
      has 1 '( 1 graphs.*){2}'
    )sh"},
    {.name = "survive_cannot_take_back_new_group", .versions = {kDebian, kLatestTorch}, .cores = 2, .script = R"sh(
      source $here/compare.sh
      ranks=3 each "weights leftovers" in_0+new_group+shrink{+no_leftover,}" 2"
    )sh"},
    // Only a number of ranks that is no power of two shows how a gradient was averaged.
    {.name = "gradients_in_buckets_keep_their_last_bits",
     .versions = {kDebian, kLatestTorch},
     .cores = 2,
     .script = R"sh(
      source $here/compare.sh
      ranks=3 compare leftovers in_1+bucket_views{,+restoring,+no_sync+none}" 1"
    )sh"},
    {.name = "survive_ignores_resumed_state",
     .cases = {"resuming", "resumed"},
     .versions = {kDebian, kLatestTorch},
     .cores = 3,
     .script = R"sh(
      source $project/tests/bindings/torch/paced/paced.sh
      OMP_NUM_THREADS=1 must paced logged job 150 -n 3 --restart 1 -- $python $here/leaving.py $1
      has 3 'rank (0 finished in its second|[12] finished in its first) life'
    )sh"},
    {.name = "survive_killed_by_exiting_rank",
     .cases = {"SIGKILL", "SIGTERM"},
     .versions = {kDebian, kLatestTorch},
     .cores = 3,
     .script = R"sh(
      source $project/tests/bindings/torch/paced/paced.sh
      OMP_NUM_THREADS=1 must paced logged job 150 -n 3 --restart 1 -- $python $here/leaving.py $1
      has 3 'rank (1 finished in its second|[02] finished in its first) life'
    )sh"},
    {.name = "survive_old_reducer_kills_survivors", .versions = {kDebian, kLatestTorch}, .cores = 3, .script = R"sh(
      source $project/tests/bindings/torch/paced/paced.sh
      OMP_NUM_THREADS=1 must paced logged job 150 -n 3 --restart 1 -- $python $here/leaving.py kept_loss
      has 3 'rank (1 finished in its second|[02] finished in its first) life'
    )sh"},
    {.name = "hidden_state_is_restored_or_refused",
     .cases = {"StatefulHooks", "WaysBack", "Samplers", "Outside", "Beginnings", "Values", "Shared", "Reads",
               "OwnNames", "Draws", "StepCounts"},
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py $1"},
    {.name = "survive_restarts_eager_stream",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Opened"},
    {.name = "survive_misses_hidden_state",
     .cases = {"draw_after_commit", "draw_between_loops", "draw_when_resumed", "variable_of_train",
               "attribute_in_string", "others"},
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py OnceUnseen.test_$1"},
    {.name = "survive_misses_plain_changes",
     .cases = {"left_out", "repeated"},
     .script = "$python $here/hidden_state.py PlainChanges.test_$1"},
    {.name = "survive_misses_state_outside", .script = "$python $here/hidden_state.py Unseen"},
    {.name = "survive_reorders_frozen_sets",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py FrozenSet"},
    {.name = "survive_detaches_renamed_parts",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Renamed -k test_data"},
    {.name = "survive_detaches_parts_of_new_optimizer",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Renamed -k optimizers_group -k teachers_weights"},
    {.name = "survive_refuses_iterative_pruning",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Pruning"},
    {.name = "survive_keeps_old_functions",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py NewFunctions"},
    {.name = "survive_drops_wrapped_step_under_scheduler",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py WrappedStep -k once"},
    {.name = "survive_misses_step_that_round_wraps",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py WrappedStep -k round"},
    {.name = "survive_gives_new_module_old_hooks",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py NewModules"},
    {.name = "survive_shifts_variables_of_hooks",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py RemovedHook"},
    {.name = "survive_refuses_method_after_shrink", .script = R"sh(
      weights() { logged job 120 -n 2 --keep-going -- $python $here/methods_that_differ.py $*; grep -m 1 ^weights $log; }
      calm=$(weights before -1); control is "$calm" 'weights *'
      is "$(weights before 7)" "$calm"
      is "$(weights if_many -1)" ''
      must grep -q 'has set the method .state.optimizer.step' $log
    )sh"},
    {.name = "survive_refuses_compiled_lbfgs_scheduler", .versions = {kLatestTorch}, .script = R"sh(
      weights() { logged job 120 -n 2 --restart 1 -- $python $here/methods_that_differ.py $*; grep ^weights $log | uniq; }
      calm=$(weights compiled -1); control is "$calm" 'weights *'
      is "$(weights compiled 7)" "$calm"
    )sh"},
    {.name = "survive_drops_one_of_two_wrappers",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py MethodsOfTrain"},
    {.name = "survive_refuses_method_of_each_round", .script = "$python $here/hidden_state.py MethodOfEachRound"},
    {.name = "survive_resets_tensor_of_copied_hook",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py CopyOfHooksTensor"},
    {.name = "survive_skips_load_of_reopened_stream", .script = "$python $here/hidden_state.py Reopened"},
    {.name = "survive_loses_layout_of_arrays",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Layouts"},
    {.name = "survive_zip_skips_batch",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Zipped"},
    {.name = "survive_zip_skips_wrapped_streams_batch",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py ZippedThroughGenerators"},
    {.name = "survive_refuses_zip_with_plain_data",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py ZippedWithPlainData"},
    {.name = "survivor_lacks_parametrization",
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/hidden_state.py Parametrization"},
    {.name = "a_change_at_any_place_of_a_loop_is_exact",
     .cases = {"steps+seldom+phases", "between_epochs+within_epochs"},
     .versions = {kDebian, kLatestTorch},
     .script = "$python $here/every_place.py $tmp ${1//+/ }"},
    {.name = "uneven_commits_are_an_error", .cases = {"collective", "returned"}, .script = R"sh(
      unset PYTHONUNBUFFERED  # The ranks must write whole lines.
      ! OMP_NUM_THREADS=1 logged job 60 -n 3 --grace 1 -- $python $here/uneven_commits.py $1 || fail "it ran"
      has + 'RuntimeError: all ranks must make the same rounds.* rank 1 commits where rank 2 has'
    )sh"},
    {.name = "a_late_vote_is_not_refused", .script = R"sh(
      OMP_NUM_THREADS=1 must logged job 60 -n 2 --restart 1 -- $python $here/late_vote.py
      has + 'a vote is late'
    )sh"},
    {.name = "uneven_endings_and_waits_are_an_error", .cases = {"more", "hurries"}, .script = R"sh(
      unset PYTHONUNBUFFERED  # The ranks must write whole lines.
      ! OMP_NUM_THREADS=1 logged job 60 -n 2 --grace 1 -- $python $here/uneven_commits.py $1 || fail "it ran"
      has + 'RuntimeError: all ranks must .*(rank 0 has left .train. where rank 1|rank 1 gives .wait=False)'
    )sh"},
    {.name = "survive_uneven_rounds_wait_in_recv", .cases = {"named", "any", "named ended"}, .script = R"sh(
      trial() { OMP_NUM_THREADS=1 logged job 60 -n 2 --grace 1 -- $python $here/waiting_receiver.py "$@"; }
      control trial $1 3 $2
      ! trial $1 2 $2 || fail "it ran"
      has + 'rank 0 has ended its round without sending'
    )sh"},
    {.name = "survive_recv_waits_for_senders_thread",
     .open = "The receiver waits until its timeout, since another thread of the sender might yet send",
     .script = R"sh(
      trial() { OMP_NUM_THREADS=1 logged job $1 -n 2 --grace 1 -- $python $here/waiting_receiver.py named $2 kept; }
      control trial 60 3
      trial $((SECONDS + 10))s 2
      has + 'rank 0 has ended its round without sending'
    )sh"},
    {.name = "a_message_across_a_commit_is_refused", .script = R"sh(
      unset PYTHONUNBUFFERED  # The ranks must write whole lines.
      ! OMP_NUM_THREADS=1 logged job 60 -n 2 --grace 1 -- $python $here/uneven_commits.py sends || fail "it ran"
      has + 'RuntimeError: a message was sent before this commit'
    )sh"},
    {.name = "what_cannot_be_exact_is_refused_without_a_fault", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      refused() { ! logged job 100 -n 1 -- $python $here/shapes.py $1 "$(mktemp -d)" || fail "$1 ran"; has 1 "$2"; }
      refused never_committing '^(.rank0.: )?    for step in state.steps'
      refused never_committing+assigning 'RuntimeError: .train. counts its own steps'
      refused restoring_late 'RuntimeError: .*only before its first'
      refused counting+function 'TypeError: .*`state.progress.report` cannot be committed'
      refused counting+functions 'TypeError: .*`state.functions\[0\]` cannot be committed'
      refused new_schedule 'TypeError: .*`state.decay` cannot be committed: a replacement would lack it'
    )sh"},
};

}  // namespace sennit::test
