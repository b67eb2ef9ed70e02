// Restores from memory if that has a complete version, and otherwise the latest that is committed on any disk.
#pragma once

#include "job/checkpoint/disk/load.hpp"
#include "job/checkpoint/disk/survey.hpp"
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
  /// What is worth a line in this rank's log, though the restore has succeeded.
  const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  void survey(Step next);
  void try_memory();
  void try_disk();
  void after_load();
  /// Lets the job replace the version that it has sought.
  void meet();
  void refuse_for_loss(std::string_view cause);
  /// The first time, it waits for the machines that the job lacks, and tries the disks again. Then it refuses.
  void ask_absent(std::string_view finding);

  Store& store_;
  OpeningOnly opening_;
  Restore from_memory_, from_disk_;
  std::optional<Survey> survey_;
  std::optional<Load> load_;
  WriteId sought_;     ///< The latest that any survey has found. A disk that goes does not take that back.
  Ancestry ancestry_;  ///< That of `sought_`.
  Restored restored_;
  bool needs_disk_ = false, has_waited_ = false;
  std::vector<std::string> warnings_;
};

}  // namespace sennit::checkpoint
