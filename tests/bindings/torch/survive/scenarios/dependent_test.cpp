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
          .seconds = 16,
          .cores = 2,
          .script = fmt::format(R"sh(
            source $here/compare.sh
            job_seconds=90
            control compare dependent "{} 1"
            compare dependent "$1 1")sh",
                                control)};
}

/// The cases are those of methods.py. If each call sets the method, a kill must change nothing.
/// If only a process's first call does, the job may also be refused.
Scenario sets_method(const char* name, const std::vector<std::string>& cases, const char* kill) {
  return {.name = name,
          .cases = cases,
          .versions = {kDebian, kLatestTorch},
          .seconds = 16,
          .cores = 2,
          .script = fmt::format(R"sh(
            how=$1
            train() {{ OMP_NUM_THREADS=1 logged job 100 -n 2 --restart $(($# - 1)) -- $python $here/methods.py $how "$@"; }}
            control train once
            calm=$(grep -m1 '^weights' $log)
            control has 2 "^$calm"
            must train always {0}
            has 1 'restarting it'
            has 2 "^$calm"
            if train once {0}; then
              has 2 "^$calm"
            else
              must test $how != calibration
              must grep -q 'RuntimeError: a failure removes the methods' $log
              has 0 '^weights'
            fi)sh",
                                kill)};
}

Scenario still_open(const char* reason, Scenario row) {
  row.open = reason;
  return row;
}

const Scenarios kTable{
    exact("survive_wraps_forward_twice", "patching", {"patching+in_train"}),
    sets_method("survive_gives_method_back_too_late", {"reference", "alias"}, "7"),
    sets_method("survive_new_scheduler_hides_wrapped_step", {"scheduler"}, "7"),
    sets_method("survive_refuses_method_of_setup", {"calibration"}, "setup"),
    exact("survive_splits_restored_optimizer_from_model", "tuning",
          {"tuning+before_loop", "tuning+in_round", "tuning+first_call"}),
    still_open("The loop loads the object again, which replaces its tensors",
               exact("survive_detaches_holders_tensors", "averaging", {"averaging+named"}, {kDebian})),
    still_open(
        "The loop must load an object that `train` has changed, which replaces its tensors",
        exact("survive_detaches_changed_holders_tensors", "averaging+changed", {"averaging+changed+named"}, {kDebian})),
    still_open("A later call's list lies at another place than the commit's",
               exact("survive_detaches_list_added_before_loop", "appending", {"appending+named"}, {kDebian})),
    still_open("A later call leaves out a draw, and so splits the data otherwise",
               exact("survive_setup_draws_other_numbers", "splitting", {"splitting+first_call"}, {kDebian})),
    exact("survive_wraps_model_as_frozen_at_commit", "thawing", {"thawing+late", "gan", "wrapping_again"}),
    exact("survive_never_reduces_new_parameters", "renewing", {"renewing+head", "renewing+model"}),
    exact("survive_forgets_wrapper_settings", "renewing", {"renewing+switches", "renewing+options"}),
    exact("survive_stops_reducing_after_cast", "casting", {"casting+double"}),
    exact("survive_commits_amid_async_collective", "overlapping",
          {"overlapping+sum", "overlapping+sum+large", "overlapping+message", "overlapping+thread"}),
    exact("survive_uses_old_wrapper", "keeping", {"keeping+itself", "keeping+nested", "keeping+graph"}),
    {.name = "a_wrapper_from_before_a_failure_is_refused",
     .versions = {kDebian, kLatestTorch},
     .seconds = 16,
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
    exact("survive_setup_reads_stale_shared_value", "configuring", {"configuring+shared"}),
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
