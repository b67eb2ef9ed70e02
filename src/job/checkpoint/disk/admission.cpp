#include "job/checkpoint/disk/admission.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {

void Admission::begin() {
  const Folder& folder = site_.folder;
  const WriteId& latest = survey_.latest();
  // What the job has written, or has been admitted to, stays the latest whichever disks it has lost since.
  if (latest ? latest.job == folder.job || latest == folder.met : folder.is_admitted != 0) return;
  after_all_of(count_, [this, &latest] { latest && !latest.has_roll() ? count_disks() : judge(); });
}

// Ranks with one machine and one path have one disk. A shared folder counts once for each machine, with the version.
void Admission::count_disks() {
  const auto has_version = [this](ReadableFiles& files) {
    bool found = false;
    attempt([&] { found = static_cast<bool>(Listing(files, site_.folder.path).latest_committed()); });
    return found;
  };
  own_findings_ = {std::hash<std::string>()(site_.folder.path.native()), has_version(site_.files)};
  for_each_borrowed([&](ReadableFiles& files, std::size_t /*disk*/) {
    ++own_findings_[2];
    own_findings_[3] += has_version(files);
  });
  const Placement& placement = site_.seat.placement;
  findings_.resize(own_findings_.size() * placement.size());
  after({Collective::Kind::all_gather, own_findings_, findings_}, [this, &placement] {
    std::set<std::pair<std::uint32_t, std::uint64_t>> counted;
    for (Rank rank = 0; rank < placement.size(); ++rank) {
      const std::span found = std::span(findings_).subspan(own_findings_.size() * rank);
      const std::uint64_t is_new = counted.emplace(placement.machine_of(rank), found[0]).second;
      disks_ += is_new + found[2];
      disks_with_version_ += is_new * found[1] + found[3];
    }
    judge();
  });
}

std::optional<std::string> Admission::doubt() const {
  const std::optional<std::string> unreadable = survey_.unreadable();
  if (count_.shortfall())
    return fmt::format("the job has {}{}", count_.shortfall()->in_words(), unreadable ? "; " + *unreadable : "");
  if (survey_.latest().has_roll()) return std::nullopt;
  if (unreadable || disks_ < 2 || 2 * disks_with_version_ > disks_) return unreadable;
  return fmt::format("an earlier release wrote it, and only {} of the job's {} disks have its files",
                     disks_with_version_, disks_);
}

void Admission::judge() {
  Folder& folder = site_.folder;
  const WriteId& latest = survey_.latest();
  if (const std::optional<std::string> why = doubt(); why && allowed_.lack_disks == 0) {
    return void(refusal_.emplace(
        survey_.unreadable() ? Errc::system : Errc::invalid_argument,
        fmt::format("a missing disk may hold {} of {} in {}: {}; run the job on the machines that it lacks too, or to "
                    "go on without what they hold, {}",
                    latest ? fmt::format("a later version than {}", latest.version) : "a version", store_.title(),
                    folder.path.string(), *why, how_to_allow("lack_disks"))));
  }
  if (!latest && survey_.has_sign() && (allowed_.start_fresh == 0 || allowed_.lack_disks == 0)) {
    return void(refusal_.emplace(
        Errc::invalid_argument,
        fmt::format("none of the job's disks has a version of {} in {}, though one was saved there: run the job on the "
                    "machines that it lacks too, or to begin afresh, remove the empty file {} on every machine and {}",
                    store_.title(), folder.path.string(), sign_of_checkpoint(folder.named, folder.path).string(),
                    how_to_allow("start_fresh"))));
  }
  const bool may_be_redone = folder.teams && folder.teams->redo_lost_work && survey_.has_other_team();
  if (!latest && !may_be_redone && allowed_.start_fresh == 0) {
    return void(refusal_.emplace(
        Errc::invalid_argument,
        fmt::format("none of the job's disks has a version of {} in {}: check the path and the machines, or if this "
                    "job is to begin afresh, {}",
                    store_.title(), folder.path.string(), how_to_allow("start_fresh"))));
  }
  folder.is_admitted = 1;
  folder.rolls_met = count_.rolls();
}

}  // namespace sennit::checkpoint
