#include "batch/slurm_job.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <regex>
#include <sstream>

#include "child.hpp"
#include "job/bootstrap/launch.hpp"

namespace sennit::tool {
namespace {

/// A node that has not run a command by then counts as lost. A wrong guess costs a failed job one more run.
constexpr std::chrono::seconds kTimeToAnswer(20);

int number_from_slurm(const char* variable) {
  int number = 0;
  std::istringstream(bootstrap::process_environment(variable)) >> number;
  return number;
}

/// The variables by which a user gives these commands other formats, filters or clusters.
std::vector<std::string> users_defaults() {
  std::vector<std::string> names;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    for (const char* start : {"SQUEUE_", "SCANCEL_", "SCONTROL_", "SLURM_CLUSTERS="})
      if (variable.starts_with(start)) names.emplace_back(variable.substr(0, variable.find('=')));
  }
  return names;
}

/// Nothing if the command fails. Slurm's commands have timeouts of their own.
std::optional<std::string> output_of(std::vector<std::string> words) {
  for (const std::string& name : users_defaults()) words.insert(words.begin(), "--unset=" + name);
  words.insert(words.begin(), "env");
  Pipe output = Pipe::open();
  Child command(std::move(words), {.output = output.writing.get()}, kWhereSlurmIs);
  output.writing = {};
  std::string text;
  std::array<char, 4096> chunk{};
  for (ssize_t size = 0; (size = read(output.reading.get(), chunk.data(), chunk.size())) > 0;)
    text.append(chunk.data(), size);
  return command.wait() == 0 ? std::optional(text) : std::nullopt;
}

/// The last job of an array has the array's number, by which Slurm's commands would take all of its jobs. Any other
/// array may be that of the job which has submitted this one.
std::string id_of_job() {
  const int job = number_from_slurm("SLURM_JOB_ID");
  if (job == 0 || job != number_from_slurm("SLURM_ARRAY_JOB_ID")) return std::to_string(job);
  return fmt::format("{}_{}", job, number_from_slurm("SLURM_ARRAY_TASK_ID"));
}

}  // namespace

SlurmJob::SlurmJob()
    : id_(id_of_job()),
      requeues_(number_from_slurm("SLURM_RESTART_COUNT")),
      first_nodes_(number_from_slurm("SLURM_JOB_NUM_NODES")) {
  if (id_ == "0" || first_nodes_ == 0)
    throw Error(Errc::bad_setting, "this is no job of Slurm: put `exec sennit batch` into a script for sbatch");
}

void SlurmJob::drop_inherited_requeues() {
  if (requeues_ == 0) return;
  const auto line = output_of({"squeue", "--noheader", "--states=all", "--jobs", id_, "--Format=RestartCnt:0"});
  if (int count = 0; !(std::istringstream(line.value_or("")) >> count) || count != 0) return;
  requeues_ = 0;
  unsetenv("SLURM_RESTART_COUNT");
}

Duration SlurmJob::time_between_looks() const {
  constexpr int kLooks = 5, kDefaultTimeoutSeconds = 300;
  const std::string settings = output_of({"scontrol", "show", "config"}).value_or("");
  std::smatch found;
  const int seconds =
      std::regex_search(settings, found, std::regex(R"(\nSlurmdTimeout += (\d+))")) ? std::stoi(found[1]) : 0;
  return Duration(std::chrono::seconds(seconds > 0 ? seconds : kDefaultTimeoutSeconds)) / kLooks;
}

std::optional<SlurmJob::State> SlurmJob::state() const {
  const auto line =
      output_of({"squeue", "--noheader", "--states=all", "--jobs", id_, "--Format=State:0 ,RestartCnt:0 ,NodeList:0"});
  std::string phase, nodes;
  int requeues = 0;
  std::istringstream words(line.value_or(""));
  if (!(words >> phase >> requeues)) return std::nullopt;
  constexpr std::array kRunning{"RUNNING", "RESIZING", "SIGNALING", "SUSPENDED", "STOPPED"};
  if (requeues != requeues_ || std::ranges::count(kRunning, phase) == 0) return State{};
  const auto names = words >> nodes ? output_of({"scontrol", "show", "hostnames", nodes}) : std::nullopt;
  if (!names) return std::nullopt;
  std::istringstream list(*names);
  return State{true, {std::istream_iterator<std::string>(list), {}}};
}

std::vector<std::string> SlurmJob::on_each_node(const char* step_name) const {
  const std::string count = std::to_string(first_nodes_);
  return {"srun",    "--job-name", step_name,  "--quiet", "--overlap",           "--mpi=none",  "--cpu-bind=none",
          "--nodes", count,        "--ntasks", count,     "--ntasks-per-node=1", "--export=ALL"};
}

bool SlurmJob::has_all_nodes() const {
  if (const auto current = state(); current && current->nodes.size() < first_nodes_) return false;
  std::vector<std::string> words = on_each_node("roll-call");
  words.emplace_back("true");
  return Child(std::move(words), {}, kWhereSlurmIs).wait(kTimeToAnswer) == 0;
}

void SlurmJob::send_notice() const { output_of({"scancel", "--signal=TERM", id_}); }

// Slurm would requeue a job that its user has cancelled, too.
bool SlurmJob::requeue(int most) const {
  const std::optional<State> current = state();
  return requeues_ < most && current && current->is_running && output_of({"scontrol", "requeue", id_});
}

void SlurmJob::cancel() const { output_of({"scancel", id_}); }

}  // namespace sennit::tool
