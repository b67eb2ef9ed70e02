// Loops that keep all in the state of `sennit.torch.survive`, and whose set-up or data depend on it.
#include <fmt/format.h>

#include "scenario/scenario.hpp"

namespace sennit::test {
namespace {

/// The control and the cases are those of dependent.py. Rank 1 is killed in each.
Scenario exact(const char* name, const char* control, const std::vector<std::string>& cases,
               const std::vector<std::string>& versions = {kDebian, kLatestTorch}) {
  return {.name = name,
          .cases = cases,
          .versions = versions,
          .cores = 2,
          .script = fmt::format(R"sh(
            source $here/compare.sh
            job_seconds=90
            control compare dependent "{} 1"
            compare dependent "$1 1")sh",
                                control)};
}

/// The case of dependent.py must be refused without a fault, on both ranks and with that text. The other is exact.
Scenario refused(const char* name, const char* refused_case, const char* text, const char* exact_case) {
  return {.name = name,
          .versions = {kDebian, kLatestTorch},
          .cores = 2,
          .script = fmt::format(R"sh(
            source $here/compare.sh
            unset PYTHONUNBUFFERED  # The ranks must write whole lines.
            logged job 90 -n 2 --keep-going -- $python $here/dependent.py {} "$(mktemp -d)"
            has 0 '^weights'
            has 2 'Error: .*{}'
            compare dependent "{} 1")sh",
                                refused_case, text, exact_case)};
}

/// The cases are those of methods.py. If the method is set before `survive`, a kill must change nothing.
/// If `train` sets it and does not only borrow it, the job is refused without a fault.
Scenario sets_method(const char* name, const std::vector<std::string>& cases, const char* kill) {
  return {.name = name,
          .cases = cases,
          .versions = {kDebian, kLatestTorch},
          .cores = 2,
          .script = fmt::format(R"sh(
            how=$1
            train() {{ OMP_NUM_THREADS=1 logged job 100 -n 2 --restart $(($# - 1)) -- $python $here/methods.py $how "$@"; }}
            control train before
            calm=$(grep -m1 '^weights' $log)
            control has 2 "^$calm"
            must train before {}
            has 1 'restarting it'
            has 2 "^$calm"
            [[ $how != calibration ]] || exit 0
            for when in once always; do
              ! train $when || fail "it ran"
              must grep -q 'has set the method .* before .survive' $log
              has 0 '^weights'
            done)sh",
                                kill)};
}

const Scenarios kTable{
    refused("survive_wraps_forward_twice", "patching+in_train", "has set the method", "patching"),
    sets_method("survive_gives_method_back_too_late", {"reference", "alias"}, "7"),
    sets_method("survive_new_scheduler_hides_wrapped_step", {"scheduler"}, "7"),
    sets_method("survive_refuses_method_of_setup", {"calibration"}, "setup"),
    exact("survive_splits_restored_optimizer_from_model", "tuning",
          {"tuning+before_loop", "tuning+in_round", "tuning+first_call"}),
    refused("survive_detaches_holders_tensors", "averaging+named", "Let it .copy_", "averaging+named+in_place"),
    refused("survive_detaches_changed_holders_tensors", "averaging+changed+named", "Let it .copy_",
            "averaging+changed"),
    exact("survive_detaches_list_added_before_loop", "appending", {"appending+named"}),
    refused("survive_setup_draws_other_numbers", "splitting+unsaid", "state.first.step", "splitting+first_call"),
    exact("survive_wraps_model_as_frozen_at_commit", "thawing", {"thawing+late", "gan", "wrapping_again"}),
    refused("survive_never_reduces_new_parameters", "renewing+model", "state.model.load_state_dict", "renewing+head"),
    exact("survive_forgets_wrapper_settings", "renewing", {"renewing+switches", "renewing+options"}),
    exact("survive_stops_reducing_after_cast", "casting", {"casting+double"}),
    exact("survive_commits_amid_async_collective", "overlapping",
          {"overlapping+sum", "overlapping+sum+large", "overlapping+message", "overlapping+thread"}),
    exact("survive_uses_old_wrapper", "keeping", {"keeping+itself", "keeping+nested", "keeping+graph"}),
    {.name = "a_wrapper_from_before_a_failure_is_refused",
     .versions = {kDebian, kLatestTorch},
     .cores = 2,
     .script = R"sh(
      source $here/compare.sh
      unset PYTHONUNBUFFERED  # The ranks must write whole lines.
      ranks=3 control weights dependent keeping+shrink 1
      logged job 100 -n 3 --keep-going -- $python $here/dependent.py keeping+shrink+once "$(mktemp -d)" 1
      has 0 '^weights'
      has + 'this DistributedDataParallel is from before a failure'
    )sh"},
    exact("survive_cannot_restore_thin_shard", "sharding", {"sharding+thin"}, {kLatestTorch}),
    refused("survive_setup_reads_stale_shared_value", "configuring+shared+alias", "read .state.saved.progress",
            "configuring+shared"),
    refused("survive_setup_draws_after_saved", "splitting+saved+first_call", "after the last draw", "splitting"),
    {.name = "a_late_communication_hook_is_refused", .script = R"sh(
      ! logged job 90 -n 1 -- $python $here/dependent.py renewing+hook "$(mktemp -d)" || fail "it ran"
      has + 'TypeError: a communication hook cannot be committed: a round'
    )sh"},
    exact("survive_setup_reads_trained_state", "constants", {"constants+rate", "constants+reference"}),
    exact("batches_reorder_amid_epoch", "ordering", {"ordering+hardest", "ordering+growing"}),
    exact("batches_workers_see_newer_data_set", "augmenting", {"augmenting+workers"}),
    exact("batches_workers_keep_copied_value", "copying",
          {"copying+attribute", "copying+settings", "copying+closure", "copying+property"}),
    exact("survive_reorders_sets", "labelling", {"labelling+unsorted"}),
    exact("survive_replaces_pickled_object", "normalizing", {"normalizing+named"}),
    {.name = "shrinking_cannot_copy_pickled_object", .cases = {"meters", "factory"}, .script = R"sh(
      source $here/compare.sh
      control weights dependent shrinking 1
      is "$(weights dependent shrinking+$1 1)" '* 16 23 *'
    )sh"},
    exact("survivor_keeps_gradients_off", "validating", {"validating+switch"}),
};

}  // namespace
}  // namespace sennit::test
