#include "batch/tasks.hpp"

#include <algorithm>
#include <ranges>
#include <sstream>

#include "sennit/job.hpp"

namespace sennit::tool {

void Tasks::take(std::string_view news) {
  std::istringstream words{std::string(news)};
  std::string event;
  std::size_t number = 0;
  if (!(words >> event >> number)) return;
  Task& task = tasks_[number];
  if (event == "started") words >> size_ >> task.node;
  if (event == "needs") words >> task.needs;
  if (int status = 0; event == "ended" && words >> status >> task.has_finished >> task.needs) {
    task.status = status;
    if (status != 0 && status != kExitRunAgain) first_failure_ = first_failure_.value_or(status);
  }
}

void Tasks::keep_only(const std::set<std::string>& nodes) {
  for (Task& task : tasks_ | std::views::values) task.is_lost |= !nodes.contains(task.node);
}

void Tasks::close() { is_closed_ = true; }

std::size_t Tasks::running() const {
  const auto is_gone = [](const Task& task) { return task.status || task.is_lost; };
  return size_ - std::min<std::size_t>(size_, std::ranges::count_if(tasks_ | std::views::values, is_gone));
}

bool Tasks::is_stuck() const {
  const auto waits_in_vain = [running = running()](const Task& task) {
    return !task.status && !task.is_lost && task.needs > running;
  };
  const auto has_finished = [](const Task& task) { return task.has_finished; };
  const auto all = tasks_ | std::views::values;
  return std::ranges::any_of(all, waits_in_vain) && std::ranges::none_of(all, has_finished);
}

// A member may still write the result after `finish`. So the job has finished only once each of its last members has
// ended well, and whatever became of the ranks that it had gone on without.
std::optional<int> Tasks::status() const {
  std::size_t members = 0, ended_well = 0;
  bool is_saved = false;
  std::optional<int> late_failure;
  for (const Task& task : tasks_ | std::views::values) {
    is_saved |= task.status == kExitRunAgain && !task.has_finished;
    if (!task.has_finished || task.needs == 0) continue;
    members = task.needs;
    // That status then says only that the node's disk must be kept, which Slurm does not take away.
    if (task.status == 0 || task.status == kExitRunAgain) {
      ++ended_well;
    } else {
      late_failure = task.status;
    }
  }
  if (members != 0 && ended_well == members) return 0;
  if (!is_closed_ && (size_ == 0 || running() != 0) && !is_stuck()) return std::nullopt;
  if (late_failure) return late_failure;
  // A member has died inside `finish`, too late for the others to recover. Only another run can do what it had left to
  // do.
  if (members != 0 && first_failure_) return kExitRunAgain;
  return is_saved ? kExitRunAgain : first_failure_.value_or(1);
}

}  // namespace sennit::tool
