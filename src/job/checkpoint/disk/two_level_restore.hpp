// Restores from memory if that has a complete version, and otherwise the latest that is committed on any disk.
#pragma once

#include "job/checkpoint/disk/admission.hpp"
#include "job/checkpoint/disk/load.hpp"
#include "job/checkpoint/restore.hpp"

namespace sennit::checkpoint {

class TwoLevelRestore final : public DiskSteps {
 public:
  TwoLevelRestore(Site site, Store& store, NamedBuffers buffers);

  const Procedure& opening() const { return opening_; }
  /// Whether memory has failed it. No disk is touched before that, and the epoch's writes must end before it goes on.
  bool needs_disk() const { return needs_disk_; }
  /// These two are as in `Restore`.
  const Restored& restored() const { return restored_; }
  std::size_t corrupt_copies() const { return from_memory_.corrupt_copies(); }
  /// The version that it has looked for on the disks, if any.
  const WriteId& sought() const { return sought_; }
  /// As in `Survey`, or 0 if it has needed no disk.
  std::uint64_t other_teams() const { return survey_ ? survey_->other_teams() : 0; }
  /// What is worth a line in this rank's log, though the restore has succeeded.
  const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  void survey(Step next);
  void try_memory();
  void try_disk();
  void load();
  void after_load();
  /// Lets the job replace the version that it has sought.
  void meet();
  void refuse_for_loss(std::string_view cause);
  /// Waits for the machines that the job lacks, and tries the disks again. Returns false if it has done so before.
  bool await_absent();
  /// Does that for a version that is not whole, or else refuses it.
  void ask_absent();

  Store& store_;
  OpeningOnly opening_;
  Restore from_memory_, from_disk_;
  std::optional<Survey> survey_;
  std::optional<Admission> admission_;
  std::optional<Load> load_;
  WriteId sought_;     ///< The latest that any survey has found. A disk that goes does not take that back.
  Ancestry ancestry_;  ///< That of `sought_`.
  Restored restored_;
  bool needs_disk_ = false, has_waited_ = false;
  std::vector<std::string> warnings_;
};

}  // namespace sennit::checkpoint
