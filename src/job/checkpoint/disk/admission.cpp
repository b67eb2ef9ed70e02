#include "job/checkpoint/disk/admission.hpp"

#include <fmt/core.h>

namespace sennit::checkpoint {

void Admission::begin() {
  const Folder& folder = site_.folder;
  const WriteId& latest = survey_.latest();
  // What the job has written, or has been admitted to, stays the latest whichever disks it has lost since.
  if (latest ? latest.job == folder.job || latest == folder.met : folder.is_admitted != 0) return;
  has_other_checkpoint_ = store_.ledger().is_admitted_to(folder.named) ? 1 : 0;
  after_largest(has_other_checkpoint_, [this] { after_all_of(count_, [this] { judge(); }); });
}

std::optional<std::string> Admission::doubt() const {
  const std::optional<std::string> unreadable = survey_.unreadable();
  if (!count_.shortfall()) return survey_.latest().has_roll() ? std::nullopt : unreadable;
  return fmt::format("the job has {}{}", count_.shortfall()->in_words(), unreadable ? "; " + *unreadable : "");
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
  const bool is_new_here = !survey_.has_sign() && (has_other_checkpoint_ != 0 || survey_.has_other_team());
  if (!latest && !is_new_here && allowed_.start_fresh == 0) {
    return void(refusal_.emplace(
        Errc::invalid_argument,
        fmt::format("none of the job's disks has a version of {} in {}{}: check the path and the machines, or if this "
                    "job is to begin afresh, {}",
                    store_.title(), folder.path.string(), survey_.has_sign() ? ", though one was saved there" : "",
                    how_to_allow("start_fresh"))));
  }
  folder.is_admitted = 1;
  folder.rolls_met = count_.rolls();
  store_.ledger().note_admitted(folder.named);
}

}  // namespace sennit::checkpoint
