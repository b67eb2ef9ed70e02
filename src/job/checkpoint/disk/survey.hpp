// Finds the latest version that is committed on any of the job's disks, and brings every rank's `Folder` up to date.
// It changes no file, and never refuses: a disk that cannot be read counts as an empty one until `obstacle` is asked.
#pragma once

#include "job/checkpoint/disk/steps.hpp"

namespace sennit::checkpoint {

class Survey final : public DiskSteps {
 public:
  explicit Survey(Site site) : DiskSteps(std::move(site), [this] { list(); }) {}

  // Once it is done, these are the same on every rank.

  const WriteId& latest() const { return latest_; }
  std::uint64_t latest_job() const { return first_vote_.latest_job; }
  /// Whether this job may replace `latest`: there is none, or the job has written it, or its restore has met it.
  bool is_replaceable() const { return is_replaceable_ != 0; }
  /// Why `latest` may not be the latest, if a later release has written to the folder or a disk cannot be read.
  std::optional<Error> obstacle() const;

 private:
  void list();
  /// Agrees on the fields of `latest` from this one on. Only ranks whose own has matched so far put a value forward.
  void agree_from(std::size_t field);
  void conclude();

  struct {
    std::uint64_t failure = 0, later_format = 0, latest_job = 0;
    std::uint64_t own_job = 0, writes = 0, durable = 0;  ///< Those of the `Folder`.
  } first_vote_;
  WriteId own_latest_, latest_;
  std::uint64_t is_replaceable_ = 0;
};

}  // namespace sennit::checkpoint
