// Decides whether a job may go on from what a survey has found. A restore and a takeover both ask, and it changes no
// file.
//
// - It needs a quorum of the disks, as roll.hpp describes, or else `may_lack_disks`.
// - If there is no version it needs `may_start_fresh`, unless the checkpoint is new to a history that the job has:
//   no disk has its sign, and another checkpoint or team of the job has a place in the same folder.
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
  void judge();
  /// Why a later version may lie on a disk that the job cannot read, if so.
  std::optional<std::string> doubt() const;

  const Survey& survey_;
  const Store& store_;
  const Allowed allowed_;
  std::uint64_t has_other_checkpoint_ = 0;
  TokenCount count_{site_, survey_.listing().rolls, TokenCount::To::restore, survey_.latest(), {site_.folder.job}};
};

}  // namespace sennit::checkpoint
