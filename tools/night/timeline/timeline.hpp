// Where a job's time went, worked out from all its machines' marks. Times here are on rank 0's clock.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "night/timeline/record.hpp"

namespace sennit::night {

/// When so many of the machines had finished a stage.
struct Milestones {
  Time began;                  ///< By the first rank.
  Time half_began, all_began;  ///< By every rank of so many machines.
  Time half, ninety_percent, last;
  Time over;  ///< When the next stage began, or `last` if that is later.
};

/// `marks` has each machine's stages, one machine after the other.
std::vector<Milestones> find_milestones(std::span<const Mark> marks, std::size_t stages);

/// The seconds of all ranks and all cores in some part of the job.
struct Use {
  Meter<kRankUses>::Reading ranks{};
  Meter<kCoreUses>::Reading cores{};
};

struct PhaseUse {
  Use body;  ///< Until 90% of the machines had finished.
  Use tail;  ///< From then until the next stage.
};
using PhaseUses = std::array<PhaseUse, kPhaseNames.size()>;

/// One rank's part of the job's uses, with its machine's if it has the `cores`. The milestones are on its own clock.
PhaseUses use_by_phase(const Record& record, const Meter<kCoreUses>& cores, std::span<const Milestones> milestones);

/// A machine's cores while the slower half of the machines finished a stage, as shares.
struct Load {
  float idle = 0, stolen = 0;
};
std::vector<Load> load_by_stage(const Meter<kCoreUses>& cores, std::span<const Milestones> milestones);

struct Timeline {
  std::vector<int> machine_of_rank;
  std::vector<Mark> marks;  ///< Each machine's stages, one machine after the other.
  std::vector<Load> loads;  ///< Likewise.
  std::vector<Milestones> milestones;
  PhaseUses uses{};
  decltype(Record::requests) requests{};
  std::uint32_t first_step = 0;
  Duration clock_error{};  ///< The most by which a machine's times can be off.

  /// docs/internals/night.md explains the fields.
  nlohmann::ordered_json json() const;
  std::string text() const;
};

}  // namespace sennit::night
