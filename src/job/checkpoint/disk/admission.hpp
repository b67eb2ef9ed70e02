// Decides whether a job may go on from what a survey has found. A restore and a takeover both ask, and it changes no
// file.
//
// - It needs a quorum of the disks, as roll.hpp describes, or else `may_lack_disks`. A version from before there were
//   rolls needs more than half of the disks that the job has.
// - If there is no version it needs `may_start_fresh`, or for a team beside others, `teams_redo_lost_work`. If a sign
//   shows that there was one, it needs both `may_` options.
#pragma once

#include "job/checkpoint/disk/roll.hpp"
#include "job/checkpoint/disk/survey.hpp"

namespace sennit::checkpoint {

class Admission final : public DiskSteps {
 public:
  /// The survey must be done. If nothing is refused, the `Folder` and the ledger note that.
  Admission(Site site, const Survey& survey, const Store& store, const Allowed& allowed)
      : DiskSteps(std::move(site), [this] { begin(); }), survey_(survey), store_(store), allowed_(allowed) {}

 private:
  void begin();
  /// Sets `disks_` and `disks_with_version_`, and judges.
  void count_disks();
  void judge();
  /// Why a later version may lie on a disk that the job cannot read, if so.
  std::optional<std::string> doubt() const;

  const Survey& survey_;
  const Store& store_;
  const Allowed allowed_;
  /// For each rank: its path's hash, whether a version is committed there, and how many of its share of the borrowed
  /// disks it has listed, and has found one on.
  std::vector<std::uint64_t> findings_;
  std::array<std::uint64_t, 4> own_findings_{};
  std::uint64_t disks_ = 0, disks_with_version_ = 0;  ///< They are counted only for a version without a roll.
  TokenCount count_{site_, survey_.listing().rolls, TokenCount::To::restore, survey_.latest(), {site_.folder.job}};
};

}  // namespace sennit::checkpoint
