// What a launcher tells a process through its environment.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "job/bootstrap/messages.hpp"
#include "job/bootstrap/succession.hpp"

namespace sennit::bootstrap {

// The variables of `sennit run`. The root may also be given under any other launcher.
inline constexpr const char* kRankVariable = "SENNIT_JOB_RANK";
inline constexpr const char* kSizeVariable = "SENNIT_JOB_SIZE";
inline constexpr const char* kRootVariable = "SENNIT_JOB_ROOT";
inline constexpr const char* kKeyVariable = "SENNIT_JOB_KEY";
inline constexpr const char* kRootNameVariable = "SENNIT_JOB_ROOT_NAME";  // The root, as the user wrote it.
inline constexpr const char* kCommandVariable = "SENNIT_JOB_COMMAND";     // A hash. It is empty under `--join`.
inline constexpr const char* kRecordVariable = "SENNIT_JOB_RECORD";
inline constexpr const char* kAttemptsVariable = "SENNIT_JOB_ATTEMPTS";  // A `Succession`, as text.
inline constexpr const char* kNameVariable = "SENNIT_JOB_NAME";          // The user's. It stands for the command.
inline constexpr const char* kRestartsVariable = "SENNIT_JOB_RESTARTS";  // Another launcher may set it too.

struct Launch {
  Rank rank = 0;
  std::uint32_t size = 1;
  std::string root;         ///< HOST:PORT of the bootstrap server. Empty if there is none, or PMIx carries it.
  bool hosts_root = false;  ///< Whether this process runs the bootstrap server.
  /// Whether to ask PMIx for the rank, size and root. The fields above then serve only if its library is missing.
  bool pmix = false;
  std::string key;  ///< The job's key as `sennit run` gave it, or empty.
  /// The names of a few of the job's machines, if the launcher tells any. They show which interface faces the job.
  std::vector<std::string> hosts;
  JobName name{};
  Naming naming = Naming::by_launcher;
  /// Whether the root may be that of an earlier job too, whose server is then waited out.
  bool follows_other_jobs = false;
  bool says_restart = false;  ///< Whether whoever started this process has said that it is a restart.
  Succession succession{};    ///< This launch, if `sennit run` has counted it.
  std::string record{};       ///< Where the rank's `RankRecord` is, if it has one.
};

/// Makes a job's name from the texts of its two parts, either of which may be empty.
JobName name_job(std::string_view root, std::string_view command);

/// What follows the record's location in its variable. A child of the rank inherits that, and must leave the record
/// alone if it is given another rank or size.
std::string record_owner(Rank rank, std::uint32_t size);

/// A function that returns an environment variable's value, or an empty string if it is not set.
using Environment = std::function<std::string(const char* name)>;

/// Reads the rank, size and root from a launcher's variables, or gives a job of one if there are none. Throws `Error`
/// if they contradict each other.
Launch read_launch(const Environment& environment);
std::string process_environment(const char* name);

/// The first and the last name of a host list in Slurm's notation: "n08" and "gpu5" of "n[08-11,14],gpu[3-5]".
std::vector<std::string> outer_hosts(std::string_view list);

}  // namespace sennit::bootstrap
