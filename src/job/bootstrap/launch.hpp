// What a launcher tells a process through its environment.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "job/bootstrap/messages.hpp"

namespace sennit::bootstrap {

// The variables of `sennit run`. The root may also be given under any other launcher.
inline constexpr const char* kRankVariable = "SENNIT_JOB_RANK";
inline constexpr const char* kSizeVariable = "SENNIT_JOB_SIZE";
inline constexpr const char* kRootVariable = "SENNIT_JOB_ROOT";
inline constexpr const char* kKeyVariable = "SENNIT_JOB_KEY";
inline constexpr const char* kRecordVariable = "SENNIT_JOB_RECORD";
inline constexpr const char* kNameVariable = "SENNIT_JOB_NAME";
inline constexpr const char* kReplacesVariable = "SENNIT_JOB_REPLACES";  // Not empty under `--join`.
inline constexpr const char* kRestartsVariable = "SENNIT_JOB_RESTARTS";  // Another launcher may set it too.
// These three count under every launcher.
inline constexpr const char* kBeginVariable = "SENNIT_JOB_BEGIN";
/// Its value from a `sennit run` that knows of no other machine.
inline constexpr const char* kBeginsAlone = "alone";
inline constexpr const char* kFirstSizeVariable = "SENNIT_JOB_FIRST_SIZE";
inline constexpr const char* kNoticeVariable = "SENNIT_JOB_NOTICE";

struct Launch {
  /// How many ranks the job starts with. The others are spares.
  std::uint32_t founders() const { return shape.first_size != 0 ? shape.first_size : size; }

  Rank rank = 0;
  std::uint32_t size = 1;
  std::string root;         ///< HOST:PORT of the bootstrap server. Empty if there is none, or PMIx carries it.
  bool hosts_root = false;  ///< Whether this process runs the bootstrap server.
  /// Whether to ask PMIx for the rank, size and root. The fields above then serve only if its library is missing.
  bool pmix = false;
  std::string key;  ///< The job's key as `sennit run` gave it, or empty.
  /// The names of a few of the job's machines, if the launcher tells any. They show which interface faces the job.
  std::vector<std::string> hosts;
  std::string name{};  ///< The job's name. Empty if neither the launcher nor the user has given one.
  /// Whether this process must itself tell the bootstrap server of its orderly exit, since no launcher will.
  bool reports_own_end = false;
  /// Whether the root may be that of an earlier job too, whose server is then waited out.
  bool follows_other_jobs = false;
  bool says_restart = false;  ///< Whether whoever started this process has said that it is a restart.
  std::string record{};       ///< Where the rank's `RankRecord` is, if it has one.
  membership::Shape shape{};
  /// Whether this launch may begin a job that has spares. Otherwise one of its name may be running on other machines.
  bool may_begin = true;
  bool may_have_begun = false;  ///< Whether the same command may have begun the job before, on another machine.
  std::string named_root{};     ///< The `root` as it was given, also where a restart has put an address in its place.
  bool is_slurm_step = false;   ///< Whether Slurm's own variables describe the job.
};

/// A name as the user typed it, without the spaces, line ends and quotes around it.
std::string trimmed_name(std::string_view typed);
JobName hash_of_name(std::string_view name);
/// A name that no other job has.
std::string fresh_name();

/// What follows the record's location in its variable. A child of the rank inherits that, and must leave the record
/// alone if it is given another rank or size.
std::string record_owner(Rank rank, std::uint32_t size);

/// A function that returns an environment variable's value, or an empty string if it is not set.
using Environment = std::function<std::string(const char* name)>;

/// Reads the rank, size and root from a launcher's variables, or gives a job of one if there are none. Throws `Error`
/// if they contradict each other.
Launch read_launch(const Environment& environment);
/// What Slurm's variables alone say of a task of a step. Throws `Error` if they are missing.
Launch read_slurm_step(const Environment& environment);
/// Throws `Error` if a launcher that `read_launch` cannot follow has started this process as one of several.
void refuse_unknown_launcher(const Environment& environment);
std::string process_environment(const char* name);
/// How a job of this size begins, by the program's options and, where those are 0, by the environment. Throws `Error`.
membership::Shape read_shape(const Environment& environment, std::uint32_t size, int first_size, int team_size);

/// The first and the last name of a host list in Slurm's notation: "n08" and "gpu5" of "n[08-11,14],gpu[3-5]".
std::vector<std::string> outer_hosts(std::string_view list);

}  // namespace sennit::bootstrap
