// What one rank knows of its checkpoint's folder, from epoch to epoch. `DiskSteps::recall` passes it on to
// replacements.
#pragma once

#include "job/checkpoint/disk/ancestry.hpp"

namespace sennit::checkpoint {

struct Folder {
  /// What a job with teams knows besides.
  struct Teams {
    Path named;           ///< The user's folder, which has the teams' signs.
    std::uint64_t own;    ///< The number of this team's folder.
    std::uint64_t count;  ///< How many teams the job has once all its ranks have come, if none fails.
  };

  explicit Folder(Path its_path) : path(std::move(its_path)) {}

  /// It is empty if the team has none. One that only failures have formed must not keep the command from running again.
  Path sign() const { return teams && teams->own < teams->count ? teams->named / sign_of_team(teams->own) : Path(); }

  std::optional<Teams> teams;
  const Path path;        ///< Absolute. Other ranks may have another, and this one may or may not be on their disk.
  std::uint64_t job = 0;  ///< The number with which this job has taken the folder over, or 0 until it has.
  std::uint64_t latest_job = 0;  ///< The highest number that this job has seen in the folder, or has meant to claim.
  /// The latest version of another job that this one has restored, or has been told is lost. It may replace only that.
  WriteId met;
  /// The `job` and `version` of the write from which this job goes on. Both are 0 if it has found none.
  std::uint64_t base_job = 0, base_version = 0;
  /// What this job's versions stem from: each that it has met, their ancestors, and the writes that it has cut short.
  Ancestry ancestry;
  std::uint64_t writes = 0;     ///< The job's `WriteId::history`, plus the writes that it has begun.
  std::uint64_t durable = 0;    ///< The latest version that this job has made durable, or 0.
  std::vector<Path> own_files;  ///< The files that this rank wrote of that version.
  bool is_path_synced = false;  ///< Whether this rank has synced the folders above `path`.
};

}  // namespace sennit::checkpoint
