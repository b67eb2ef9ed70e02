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

const Scenarios kTable{
    exact("survive_wraps_model_as_frozen_at_commit", "thawing", {"thawing+late", "gan", "wrapping_again"}),
    exact("survive_never_reduces_new_parameters", "renewing", {"renewing+head", "renewing+model"}),
    exact("survive_forgets_wrapper_settings", "renewing", {"renewing+switches", "renewing+options"}),
    exact("survive_stops_reducing_after_cast", "casting", {"casting+double"}),
    exact("survive_commits_amid_async_collective", "overlapping",
          {"overlapping+sum", "overlapping+message", "overlapping+thread"}),
    exact("survive_cannot_restore_thin_shard", "sharding", {"sharding+thin"}, {kLatestTorch}),
    exact("survive_setup_reads_stale_shared_value", "configuring", {"configuring+shared"}),
    {.name = "a_late_communication_hook_is_refused", .script = R"sh(
      ! logged job 90 -n 1 -- $python $here/dependent.py renewing+hook "$(mktemp -d)" || fail "it ran"
      has + 'TypeError: a communication hook cannot be committed: a round'
    )sh"},
    exact("survive_setup_reads_trained_state", "constants", {"constants+rate", "constants+reference"}),
    exact("batches_reorder_amid_epoch", "ordering", {"ordering+hardest", "ordering+growing"}),
    exact("batches_workers_see_newer_data_set", "augmenting", {"augmenting+workers"}),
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
