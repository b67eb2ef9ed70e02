// Loops that keep all in the state of `sennit.torch.survive`, and which a failure still changes.
#include <fmt/format.h>

#include "scenario/scenario.hpp"

namespace sennit::test {
namespace {

/// The control and the cases are those of inexact.py. Rank 1 is killed in each.
Scenario inexact(const char* name, const char* control, const std::vector<std::string>& cases, const char* open) {
  return {.name = name,
          .cases = cases,
          .seconds = 16,
          .cores = 2,
          .open = open,
          .script = fmt::format(R"sh(
            source $here/compare.sh
            job_seconds=90
            control compare inexact "{} 1"
            compare inexact "$1 1")sh",
                                control)};
}

const Scenarios kTable{
    inexact("survive_wraps_model_as_frozen_at_commit", "thawing", {"thawing+late", "gan"},
            "After a failure, DistributedDataParallel leaves out what was frozen at the commit"),
    inexact("survive_setup_reads_trained_state", "constants", {"constants+rate", "constants+reference"},
            "After a failure, the code before the loop reads the trained state"),
    inexact("batches_reorder_amid_epoch", "ordering", {"ordering+hardest", "ordering+growing"},
            "After a failure, the epoch goes on in another order"),
    inexact("batches_workers_see_newer_data_set", "augmenting", {"augmenting+workers"},
            "After a failure, the workers see a newer state than that of the epoch's start"),
    inexact("survive_reorders_sets", "labelling", {"labelling+unsorted"}, "A set comes back in another order"),
    inexact("survive_replaces_pickled_object", "normalizing", {"normalizing+named"},
            "A pickled object comes back as a copy"),
    inexact("survivor_keeps_gradients_off", "validating", {"validating+switch"},
            "A failure amid a validation leaves a survivor's gradients turned off"),
};

}  // namespace
}  // namespace sennit::test
