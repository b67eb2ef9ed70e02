// Marks prove that a seed sweep reached a rare branch.
#pragma once

#include <cstdint>

#include "sennit/statistics.hpp"

namespace sennit::sim {

/// What only the simulator can see that a run reached. The library's own counters are the other marks.
// clang-format off
#define SENNIT_SIM_MARKS(X) \
  X(operations) X(operations_failed) X(restarts) X(orderly_closes) X(clock_wraps) \
  X(packets_lost) X(queue_drops) X(socket_drops)
#define SENNIT_SURVIVAL_MARKS(X) X(recoveries) X(ranks_written_off) X(ranks_stranded) X(jobs_finished)
#define SENNIT_ELASTIC_MARKS(X) X(seats_taken_by_spares) X(seats_added) X(ranks_left) X(teams_begun) X(teams_gone)
#define SENNIT_CHECKPOINT_MARKS(X) \
  X(saves_returned) X(saves_interrupted) X(saves_returned_only_elsewhere) X(restores_returned) X(restores_interrupted) \
  X(parts_inherited) X(corrupt_copies) X(losses_reported)
#define SENNIT_POWER_CUT_MARKS(X) \
  X(versions_called_durable) X(unsynced_changes_lost) X(restores_from_disk) X(restores_past_damage) \
  X(disk_losses_reported) X(disk_calls_refused) X(jobs_refused_the_folder)
// clang-format on

struct Marks {
#define SENNIT_FIELD(name) std::uint64_t name = 0;
  SENNIT_SIM_MARKS(SENNIT_FIELD)
  SENNIT_SURVIVAL_MARKS(SENNIT_FIELD)
  SENNIT_ELASTIC_MARKS(SENNIT_FIELD)
  SENNIT_CHECKPOINT_MARKS(SENNIT_FIELD)
  SENNIT_POWER_CUT_MARKS(SENNIT_FIELD)
#undef SENNIT_FIELD
  Statistics library;

  void add(const Statistics& statistics);
  void add(const Marks& marks);
  /// Calls `visit(name, count)` for those of a run that survives failures.
  template <class Visit>
  void for_each_of_survival(Visit visit) const {
    visit("collectives", operations);
    visit("restarts", restarts);
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_SURVIVAL_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
  }
  /// Calls `visit(name, count)` for the further ones of a run that keeps a checkpoint. Each counts ranks, not jobs.
  template <class Visit>
  void for_each_of_checkpoints(Visit visit) const {
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_CHECKPOINT_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
  }
  /// Calls `visit(name, count)` for those of a run with checkpoints on disk.
  template <class Visit>
  void for_each_of_power_cuts(Visit visit) const {
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_POWER_CUT_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
  }
  /// Calls `visit(name, count)` for the further ones of an elastic job.
  template <class Visit>
  void for_each_of_elastic(Visit visit) const {
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_ELASTIC_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
  }
  /// Calls `visit(name, count)` for those that only a survival run with a `CombinedPlan` is sure to reach.
  template <class Visit>
  void for_each_of_combined(Visit visit) const {
    visit("detours_taken", library.detours_taken);
    visit("packets_relayed", library.packets_relayed);
    visit("bytes_striped", library.bytes_striped);
  }
  /// Calls `visit(name, count)` for those of a fault run.
  template <class Visit>
  void for_each(Visit visit) const {
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_SIM_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
    library.for_each([&](const char* name, const char*, std::uint64_t count) { visit(name, count); });
  }
};

}  // namespace sennit::sim
