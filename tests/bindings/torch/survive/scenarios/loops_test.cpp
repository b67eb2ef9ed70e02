// Loops of many shapes under `sennit.torch.survive` end with the bits of a run without faults, on every rank.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "scenario/scenario.hpp"

namespace sennit::test {
namespace {

/// Each trial is a case of the program, and the ranks to kill. See trial.py.
Scenario exact(const char* name, const char* program, const std::vector<std::string>& trials,
               const std::vector<std::string>& versions = {kDebian, kLatestTorch}) {
  return {.name = name,
          .versions = versions,
          .cores = 2,
          .script = fmt::format("source $here/compare.sh; compare {} '{}'", program, fmt::join(trials, "' '"))};
}

Scenario within_a_minute(Scenario row) {
  row.script.insert(0, "job_seconds=60; ");
  return row;
}

const Scenarios kTable{
    exact("survive_breaks_uneven_buffers", "shapes", {"uneven_buffer 0"}),
    exact("survive_changes_torchscript_weights", "early_changes", {"script 1"}),
    exact("survive_check_blind_within_attribute", "shapes", {"counting 1", "counting+beside_time 1"}),
    exact("survive_check_ignores_modes", "shapes", {"generator+norm+freeze 1", "generator+norm+freeze+steady 1"}),
    exact("survive_checks_at_trial_forward", "shapes", {"decay 1", "decay+trial_forward 1"}),
    exact("survive_checks_at_warm_up_backward", "shapes",
          {"decay+warm_up 1", "decay+warm_up 0", "decay+warm_up+late 1"}),
    exact("survive_counts_ahead_of_check", "shapes", {"local_steps 1", "local_steps 1 0"}),
    within_a_minute(exact("survive_dies_of_shared_key", "shapes", {"shared_key 1"})),
    exact("survive_drops_carried_gradients", "leftovers",
          {"in_0 1", "in_0 0", "in_2 1", "in_0+no_leftover 1", "in_0+no_sync 1", "in_0+cleared+early 0"}),
    exact("survive_drops_gradients_for_new_copy", "leftovers",
          {"in_1+best 1", "in_1+best 0", "in_1+best+no_leftover 1"}),
    exact("survive_drops_gradients_of_counted_batches", "leftovers",
          {"in_1+counted+early 1", "in_1+counted+early+no_sync 0 1"}),
    exact("survive_fails_without_fault", "early_changes", {"trace 1", "inference_mode 1"}),
    within_a_minute(
        exact("survive_forgets_zero_gradients", "layers", {"unused_heads+early 1", "unused_heads+early+none 1"})),
    exact("survive_has_no_exact_start", "shapes", {"float_position+count 1", "second_loop+early 1"}),
    exact("survive_ignores_torchscript_autocast", "early_changes", {"script+autocast 1"}),
    exact("survive_keeps_half_a_step", "layers", {"adam 1", "lbfgs 1", "spectral 1"}),
    exact("survive_keeps_wrong_second_start", "shapes",
          {"float_position 1 0", "counting+beside_time 1 0", "float_position+lost_at_the_start 1 0",
           "counting+beside_time+lost_at_the_start 1 0"}),
    exact("survive_loses_buffers_under_join", "layers", {"quantization+early+join 1"}),
    exact("survive_loses_guarded_changes", "shapes",
          {"exhausted_loader 1", "generator 0", "later_epochs 1 0", "float_position 1"}),
    exact("survive_loses_last_update_of_buffers", "layers", {"quantization+early 0"}),
    exact("survive_loses_other_ranks_buffers", "shapes", {"own_buffers+norm 1"}),
    exact("survive_loses_rank_zeros_buffers", "layers",
          {"batch_norm 0", "batch_norm 1", "quantization 0", "quantization 1"}),
    exact("survive_loses_scheduler_step", "shapes", {"leftover_batch+at_the_top 1"}),
    exact("survive_misjudges_changed_weights", "halves",
          {"data 1", "sparse 1", "warm_up 1", "masked 1", "sparse+summed 1"}),
    exact("survive_misses_frozen_weights", "early_changes", {"momentum+frozen_late 1", "momentum 1 0"}),
    exact("survive_misses_plain_attributes", "early_changes", {"attribute 1"}),
    exact("survive_mistakes_batches_for_steps", "leftovers", {"in_1 1", "in_2+skip 1", "in_3+skip 1"}),
    exact("survive_refuses_repeatable_step", "early_changes", {"max_norm+accumulation 1", "saliency+pruning 1"}),
    exact("survive_rejects_right_start", "shapes", {"counting 1 0"}),
    exact("survive_repeats_change_of_frozen_weights", "layers", {"assigned 1", "in_place 1"}),
    exact("survive_repeats_code_between_loops", "shapes", {"two_phases 1"}),
    exact("survive_repeats_early_changes", "early_changes",
          {"parameter 1", "attribute+extra_state 1", "state 1", "count 1", "momentum_in_loop 1",
           "bare_validation+new_scale+between_epochs 1", "two_networks+new_scale 1"}),
    exact("survive_repeats_early_counts", "shapes", {"second_loop 1", "decay+debugged 1"}),
    exact("survive_restarts_frozen_at_noted_position", "adversaries", {"freezing+note 1", "freezing+note 0"}),
    exact("survive_restarts_with_frozen_model", "adversaries", {"freezing 1", "freezing 0"}),
    exact("survive_skips_check_of_lost_rank", "shapes",
          {"generator+lost_at_the_start 1 0", "generator+lost_at_the_start 0 1 0", "generator 0 1"}),
    exact("survive_splits_shared_objects", "shapes", {"shared_object 1"}),
    exact("survive_stands_in_for_model", "shapes", {"cycle 0", "cycle+beside 0", "cycle+optimizer 0"}),
    exact("survive_takes_back_late_position", "shapes", {"late_position 1", "leftover_batch 1"}),
    exact("survive_takes_back_too_much", "layers", {"anneal+shrink 1", "cache+shrink 1"}),
    exact("survive_takes_back_used_batches", "adversaries",
          {"alternating+in_0 1", "alternating+in_0 0", "alternating+in_2 1", "alternating+in_0+no_leftover 1"}),
    exact("survive_takes_changed_weights_for_step", "leftovers",
          {"in_1+average 1", "in_1+average 0", "in_1+max_norm 1", "in_1+average+no_leftover 1"}),
    exact("survive_takes_continue_for_top", "shapes", {"continuing 1", "continuing 0", "continuing+amid 1"}),
    exact("survive_takes_validation_for_step", "early_changes",
          {"bare_validation+new_teacher 1", "bare_validation+new_scale 1", "momentum+accumulation 1"}),
    exact("survive_thaws_frozen_layers", "shapes",
          {"two_phases+freeze+early 1", "two_phases+freeze+early 0", "two_phases+freeze 1", "two_phases+early 1"}),
    exact("plain_loaders_and_a_late_validation_keep_every_bit", "ordinary",
          {"plain 1", "shuffled 1", "between+workers 0 1"}),
    exact("a_compiled_step_with_backward_keeps_every_bit", "ordinary", {"compiled 1"}, {kLatestTorch}),
    exact("a_commit_under_no_sync_keeps_each_ranks_buffers", "leftovers", {"in_1+no_sync+quantization 1"}),
    exact("a_commit_under_no_sync_keeps_what_is_unreduced", "leftovers",
          {"in_1+no_sync+unused_heads 1", "in_3+no_sync+unused_heads+bucket_views 0"}, {kLatestTorch}),
    // PyTorch 1.13 never reduces a gradient that only `no_sync` has seen, so the ranks' parameters differ without a
    // fault.
    exact("a_restore_keeps_parameters_that_differ_between_ranks", "leftovers",
          {"in_1+no_sync+unused_heads 1", "in_3+no_sync+unused_heads+bucket_views 0",
           "in_1+no_sync+unused_heads+restoring 1", "in_3+no_sync+unused_heads+bucket_views+restoring 0"}),
};

}  // namespace
}  // namespace sennit::test
