// The account of a step's tasks, from which `sennit batch` knows how its job has ended. srun's own status is the
// highest of all, so it cannot tell a crash that the job has survived from one that it has not.
//
// Each task keeps one rank going, and announces these on its standard error:
//
//     started TASK TASKS NODE
//     needs TASK COUNT                     `RankRecord::needed_ranks` has changed; 0 once the job is over
//     ended TASK STATUS FINISHED COUNT     its rank is not restarted again; FINISHED is 1 if the job had finished
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace sennit::tool {

inline constexpr char kTaskAnnouncement[] = "sennit batch: news of a task:";

class Tasks {
 public:
  void take(std::string_view news);
  /// Slurm has found all other nodes down.
  void keep_only(const std::set<std::string>& nodes);
  /// srun has ended, so no more news will come.
  void close();

  /// The job's status, once that is certain: 0 if it has finished, and `kExitRunAgain` if it is saved but unfinished.
  std::optional<int> status() const;
  /// Whether a rank waits without end for replacements, of which there are too few.
  bool is_stuck() const;

 private:
  struct Task {
    std::string node;
    std::size_t needs = 0;
    std::optional<int> status;
    bool has_finished = false, is_lost = false;
  };

  std::size_t running() const;

  std::size_t size_ = 0;
  std::map<std::size_t, Task> tasks_;
  std::optional<int> first_failure_;
  bool is_closed_ = false;
};

}  // namespace sennit::tool
