#include "job/checkpoint/disk/two_level_restore.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {

// The folder is recalled first, so that a replacement which gets a copy also knows whose the folder is.
TwoLevelRestore::TwoLevelRestore(Site site, Store& store, NamedBuffers buffers)
    : DiskSteps(std::move(site),
                [this] {
                  after_all_of(opening_, [this] {
                    refusal_ = opening_.refusal();
                    if (!refusal_) recall([this] { try_memory(); });
                  });
                }),
      store_(store),
      opening_(store, site_.seat, site_.start, buffers, OpeningOnly::Of::restore),
      from_memory_(store, site_.seat, site_.start, buffers),
      from_disk_(store, site_.seat, site_.start, std::move(buffers)) {}

void TwoLevelRestore::survey(Step next) { after_all_of(survey_.emplace(site_), std::move(next)); }

void TwoLevelRestore::try_memory() {
  after_all_of(from_memory_, [this] {
    const std::optional<Error>& refusal = from_memory_.refusal();
    if (refusal ? refusal->code() == Errc::data_lost : !from_memory_.restored()) {
      needs_disk_ = true;
      return without_waiting([this] { survey([this] { try_disk(); }); });
    }
    refusal_ = refusal;
    restored_ = from_memory_.restored();
  });
}

void TwoLevelRestore::try_disk() {
  const Folder& folder = site_.folder;
  if (survey_->latest() > sought_ || (survey_->latest() == sought_ && survey_->has_record()))
    ancestry_ = survey_->ancestry();
  const WriteId& latest = sought_ = std::max(sought_, survey_->latest());
  if (const std::optional<Error> obstacle = survey_->obstacle()) {
    if (!latest || obstacle->code() != Errc::system || survey_->lacks_record()) return void(refusal_ = obstacle);
  }
  if (const std::optional<Error> conflict = survey_->conflict()) return void(refusal_ = conflict);
  if (folder.job != 0 && latest.job > folder.job) {
    return refuse_for_loss(fmt::format("a later job has taken {} over", folder.path.string()));
  }
  if (folder.durable != 0 && (latest.job != folder.job || latest.version < folder.durable)) {
    return refuse_for_loss(
        fmt::format("none of the job's disks has version {} in {}", folder.durable, folder.path.string()));
  }
  if (!latest && survey_->has_bare_sign()) {
    return void(refusal_.emplace(
        Errc::data_lost,
        fmt::format(
            "this team has saved to {}, and that folder is missing: put it back, or to begin afresh, remove the "
            "empty file {} on every machine",
            folder.path.string(), folder.sign().string())));
  }
  if (!latest && from_memory_.refusal()) return void(refusal_ = from_memory_.refusal());
  if (site_.examine) return load();
  after_all_of(admission_.emplace(site_, *survey_, store_, opening_.allowed()), [this] {
    if (!admission_->refusal()) return load();
    // Even if no machine is absent, a leaver's token may have been between two disks.
    if (!site_.await_absent || !await_absent()) refusal_ = admission_->refusal();
  });
}

void TwoLevelRestore::load() {
  if (site_.seat.rank == 0 && survey_->unreadable()) warnings_.push_back(survey_->unreadable().value_or(""));
  if (sought_) after_all_of(load_.emplace(site_, store_, sought_), [this] { after_load(); });
}

void TwoLevelRestore::refuse_for_loss(std::string_view cause) {
  refusal_ = survey_->obstacle();
  if (!refusal_) refusal_.emplace(Errc::data_lost, fmt::format("{} is lost in memory, and {}", store_.title(), cause));
}

bool TwoLevelRestore::await_absent() {
  if (std::exchange(has_waited_, true)) return false;
  site_.await_absent();
  survey([this] { try_disk(); });
  return true;
}

void TwoLevelRestore::ask_absent() {
  if (await_absent()) return;
  refusal_.emplace(
      Errc::system,
      fmt::format("version {} of {} in {} is not whole, and the job cannot read the disks of the machines that it "
                  "lacks, which have failed or are spares that have not come: start those, or to go on "
                  "without what they hold, start a job that has no ranks for them",
                  sought_.version, store_.title(), site_.folder.path.string()));
}

void TwoLevelRestore::meet() {
  Folder& folder = site_.folder;
  if (sought_.job != folder.job) {
    folder.ancestry.add(ancestry_);
    folder.ancestry.add(Ancestor{sought_});
  }
  folder.met = std::max(folder.met, sought_);
}

void TwoLevelRestore::after_load() {
  if (load_->refusal()) {
    // A job that is still running removes a version once it has committed the next.
    return survey([this, was_met = survey_->is_replaceable() && survey_->latest() == sought_] {
      if (survey_->latest() > load_->id()) return try_disk();
      const bool is_unseen = !was_met && survey_->lacks_machines() && load_->refusal()->code() == Errc::data_lost;
      if (is_unseen && !(has_waited_ && load_->has_met_damage())) return ask_absent();
      refusal_ = survey_->obstacle() ? survey_->obstacle() : load_->refusal();
      if (refusal_->code() == Errc::data_lost) meet();
    });
  }
  if (site_.examine) return;
  meet();
  if (site_.folder.job == 0) {
    site_.folder.base_version = load_->id().version;
    site_.folder.writes = load_->id().history();
  }
  if (!load_->damage().empty()) warnings_.push_back(load_->damage() + "; another copy is used");
  if (from_memory_.refusal() && site_.seat.rank == 0) {
    warnings_.push_back(
        fmt::format("{}; going back to version {} on disk", from_memory_.refusal()->what(), load_->id().version));
  }
  after_all_of(from_disk_, [this] {
    refusal_ = from_disk_.refusal();
    restored_ = from_disk_.restored();
    restored_.from_disk = true;
  });
}

}  // namespace sennit::checkpoint
