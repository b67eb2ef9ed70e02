// Counts the launches on this machine that have tried to start a job at one root, until one succeeds.
//
// The machines of a job may run different commands, so commands alone cannot tell a late rank of a script's failed job
// from a rank of its next one. But every machine goes through the script in order. So different commands are of one job
// only if they have the same place in their machines' successions, where a command that is repeated takes up several.
//
// The count is in a small file in the temporary folder. Where that cannot be written, every launch is the first.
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
  /// Says whether the server may count on a rank of this launch. If that rank dies then, the job may start unknown to
  /// this machine. So the next launch may be the first of a new succession, as well as the next of this one.
  void note_admission(bool is_admitted) const;
  /// Call when the job has started. The next launch is then the first.
  void end() const;

 private:
  std::uint64_t place_ = 0;  ///< The hash that names the file, or 0 if the launch was not counted.
  Attempts attempts_;
};

}  // namespace sennit::bootstrap
