// Counts the launches on this machine at one root.
//
// The machines of a job may run different commands, so commands alone cannot tell a late rank of a script's failed job
// from a rank of its next one. But every machine goes through the script in order. So after a failure, different
// commands are of one job only if they have the same place in their machines' successions, where a command that is
// repeated takes up several. A machine that is admitted to a job takes the count of the root's. A start does not reset
// the counts, since a machine may miss it: its ranks can die after they were admitted.
//
// The count is in a small file in /tmp. Where that cannot be written, every launch is the first.
#pragma once

#include <string>

#include "job/bootstrap/messages.hpp"

namespace sennit::bootstrap {

class Succession {
 public:
  /// A launch that comes so long after the last one begins a new succession.
  static constexpr std::chrono::hours kMemory{1};

  /// Counts a launch of this command at this root, for the ranks from `first_rank` on in a job of this size.
  static Succession count(const JobName& name, std::uint32_t job_size, Rank first_rank);
  static Succession from_text(const std::string& text);
  std::string to_text() const;

  bool is_counted() const { return place_ != 0; }
  const Attempts& attempts() const { return attempts_; }
  /// The attempts for a process that this launch has restarted, or for the report that one has ended.
  Attempts attempts_of_restart() const;
  /// Call when the launch has been admitted, with its own command and the server's attempts.
  void note_admission(const JobName& name) const;
  /// Call when the job has started, with the number that this launch is to have had. Give the job if the
  /// rank has its place in one without `survive`.
  void note_start(std::uint32_t number, JobId job = 0) const;
  /// Whether any process has called that since this launch was counted.
  bool has_started() const;
  /// The job that it gave, or 0.
  JobId started_job() const;
  /// Call when a rank has exited with status 0 from a job without `survive`. The server may never hear of that.
  void note_orderly_end(JobId job) const;
  /// Whether this launch or an earlier one has last called that for this job, so that no later one is a restart in it.
  bool has_left(JobId job) const;

 private:
  std::uint64_t place_ = 0;  ///< The hash that names the file, or 0 if the launch was not counted.
  Attempts attempts_;
};

}  // namespace sennit::bootstrap
