// What one rank knows of its checkpoint's folder, from epoch to epoch. `DiskSteps::recall` passes it on to
// replacements.
#pragma once

#include "job/checkpoint/disk/ancestry.hpp"

namespace sennit::checkpoint {

struct Folder {
  /// What a job with teams knows besides.
  struct Teams {
    std::uint64_t own;            ///< The number of this team's folder.
    std::uint64_t count;          ///< How many teams the job has once all its ranks have come, if none fails.
    bool redo_lost_work = false;  ///< As `JoinOptions::teams_redo_lost_work`.
  };

  explicit Folder(Path its_path, Path its_named = {}) : path(std::move(its_path)), named(std::move(its_named)) {}

  /// It is empty if the team has none. One that only failures have formed must not keep the command from running again.
  Path sign() const { return teams && teams->own < teams->count ? named / sign_of_team(teams->own) : Path(); }

  std::optional<Teams> teams;
  const Path path;        ///< Absolute. Other ranks may have another, and this one may or may not be on their disk.
  const Path named;       ///< The user's folder, which has the signs. If it is empty, none are read or left.
  std::uint64_t job = 0;  ///< The number with which this job has taken the folder over, or 0 until it has.
  std::uint64_t latest_job = 0;  ///< The highest number that this job has seen in the folder, or has meant to claim.
  /// The latest version of another job that this one has restored, or has been told is lost. It may replace only that.
  WriteId met;
  std::uint64_t is_admitted = 0;  ///< 1 once an `Admission` has let the job go on.
  std::uint64_t rolls_met = 0;    ///< How many rolls that has counted. The job's first roll must see as many.
  /// The `epoch` and `write` of the job's last roll that was completed. Both are 0 until then.
  std::uint64_t roll_epoch = 0, roll_write = 0;
  /// The `job` and `version` of the write from which this job goes on. Both are 0 if it has found none.
  std::uint64_t base_job = 0, base_version = 0;
  /// What this job's versions stem from: each that it has met, their ancestors, and the writes that it has cut short.
  Ancestry ancestry;
  std::uint64_t writes = 0;     ///< The job's `WriteId::history`, plus the writes that it has begun.
  std::uint64_t durable = 0;    ///< The latest version that this job has made durable, or 0.
  std::vector<Path> own_files;  ///< The files that this rank wrote of that version.
  bool is_shared = false;       ///< Whether the latest roll has found one disk on several machines.
  bool is_path_synced = false;  ///< Whether this rank has synced the folders above `path`.
};

/// The names in the user's folder, or nothing if the job has no right to list it.
std::optional<std::vector<std::string>> names_beside(ReadableFiles& files, const Folder& folder);

}  // namespace sennit::checkpoint
