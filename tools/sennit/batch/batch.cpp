// `sennit batch PROGRAM...`: the body of a Slurm batch script. It makes Slurm's record of the job true: COMPLETED if
// the job has finished, whatever it survived; requeued if it is saved or has lost machines; and otherwise FAILED.
#include <fmt/format.h>
#include <poll.h>

#include <filesystem>

#include "announcement_filter.hpp"
#include "base/clock.hpp"
#include "batch/on_nodes.hpp"
#include "batch/slurm_job.hpp"
#include "batch/tasks.hpp"
#include "child.hpp"
#include "command.hpp"
#include "job/bootstrap/launch.hpp"
#include "sennit/job.hpp"

namespace sennit::tool {
namespace {

using namespace std::chrono_literals;

/// What srun gets to pass the last output on and to end. It would wait for a lost node until Slurm finds that down.
constexpr Duration kTimeForSrunToEnd = 3s;
/// After this the program starts although a guard has not, as on a node that is lost already.
constexpr Duration kTimeForGuardsToStart = 10s;
constexpr int kBetweenLooksMs = 100;

struct BatchOptions {
  int restarts = 3;
  int requeues = 100;
  bool is_mpi = false, is_task = false;
  std::string guarded_host;
  double seconds_between_looks = 0;
  std::vector<std::string> command;
};

volatile std::sig_atomic_t has_notice = 0;

void tell(const std::string& text) { fmt::print(stderr, "sennit batch: {}\n", text); }

std::vector<std::string> with_own_command(std::vector<std::string> words, const std::vector<std::string>& own,
                                          const std::vector<std::string>& command = {}) {
  words.push_back(std::filesystem::read_symlink("/proc/self/exe"));
  for (const auto* more : {&own, &command}) words.insert(words.end(), more->begin(), more->end());
  return words;
}

/// Slurm gives each run the variables of the first, but the user's word was about what the first would find.
void withdraw_words_for_first_run() {
  for (const char* word : {"SENNIT_MAY_START_FRESH", "SENNIT_MAY_LACK_DISKS"}) unsetenv(word);
}

/// The step that runs `guard_batch_host` on each node. It has started before the program's does, so that no work goes
/// unguarded, and no node is asked to launch two steps at once: a slurmd of 22.05 has died amid that.
class Guards {
 public:
  Guards(const SlurmJob& job, Duration between_looks, int requeues) {
    if (job.first_nodes() == 1) return;  // Slurm requeues a job that has no node left.
    std::vector<std::string> srun = job.on_each_node("guard");
    srun.insert(srun.end(), {"--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--input=all", "--output=all"});
    step_.emplace(with_own_command(srun, {"batch", "--requeues", std::to_string(requeues), "--guard",
                                          bootstrap::process_environment("SLURMD_NODENAME"), "--every",
                                          std::to_string(to_seconds(between_looks))}),
                  Child::Streams{.input = input_.reading.get(), .output = output_.writing.get()}, kWhereSlurmIs);
    output_.writing = {};
    await_lines(job.first_nodes());
  }
  Guards(const Guards&) = delete;
  ~Guards() {
    if (step_ && write(input_.writing.get(), "\n", 1) == 1) step_->wait(kTimeForSrunToEnd);
  }

 private:
  void await_lines(std::size_t count) const {
    for (const Time deadline = now() + kTimeForGuardsToStart; count != 0 && now() < deadline;) {
      if (pollfd readable{output_.reading.get(), POLLIN, 0}; poll(&readable, 1, kBetweenLooksMs) <= 0) continue;
      char letter = 0;
      if (read(output_.reading.get(), &letter, 1) != 1) return;
      count -= letter == '\n';
    }
  }

  Pipe input_ = Pipe::open(), output_ = Pipe::open();
  std::optional<Child> step_;
};

int run_native(const SlurmJob& job, Duration between_looks, const BatchOptions& options) {
  Pipe errors = Pipe::open();
  std::vector<std::string> words{
      "srun",       "--job-name",           std::filesystem::path(options.command.front()).filename(),
      "--no-kill",  "--kill-on-bad-exit=0", "--wait=0",
      "--mpi=none", "--export=ALL"};
  // Some versions of srun do not take this from the job.
  if (const std::string cpus = bootstrap::process_environment("SLURM_CPUS_PER_TASK"); !cpus.empty())
    words.push_back("--cpus-per-task=" + cpus);
  Child srun(with_own_command(words, {"batch", "--task", "--restart", std::to_string(options.restarts), "--"},
                              options.command),
             {.errors = errors.writing.get()}, kWhereSlurmIs);
  errors.writing = {};
  Tasks tasks;
  AnnouncementFilter filter(kTaskAnnouncement, [&](std::string_view news) { tasks.take(news); });
  Time next_look = now() + between_looks, next_verdict = now(), deadline = kNever;
  std::optional<int> status;
  bool has_sent_notice = false;
  for (std::array<char, 4096> chunk{}; now() < deadline;) {
    if (pollfd readable{errors.reading.get(), POLLIN, 0}; poll(&readable, 1, kBetweenLooksMs) > 0) {
      const ssize_t size = read(errors.reading.get(), chunk.data(), chunk.size());
      if (size <= 0) break;
      filter.add({chunk.data(), static_cast<std::size_t>(size)});
    }
    if (status || now() < next_verdict) continue;
    next_verdict = now() + kBetweenLooksMs * 1ms;
    if (has_notice != 0 && !std::exchange(has_sent_notice, true)) job.send_notice();
    status = tasks.status();
    if (!status && now() >= next_look) {
      const std::optional<SlurmJob::State> state = job.state();
      next_look = now() + between_looks;
      if (!state || !state->is_running) continue;
      tasks.keep_only(state->nodes);
      // The rest may be a minority, which would wait for ever.
      if (2 * state->nodes.size() < job.first_nodes()) status = 1, tell("most of the job's nodes are down");
    }
    if (status) deadline = now() + kTimeForSrunToEnd;
  }
  filter.flush();
  if (tasks.is_stuck())
    tell("the job waits for replacements that cannot come; to go on with fewer ranks, set `wait_for_replacements`");
  srun.stop(kTimeForSrunToEnd);
  tasks.close();
  return status.value_or(tasks.status().value_or(1));
}

int run_mpi(const BatchOptions& options) {
  Child mpirun(with_own_command({}, {"mpirun"}, options.command), {}, "install Sennit again");
  for (bool has_sent_notice = false;;) {
    if (const std::optional<int> status = mpirun.wait(kBetweenLooksMs * 1ms)) return *status;
    // mpirun passes this one on to the ranks, whereas SIGTERM would end them.
    if (has_notice != 0 && !std::exchange(has_sent_notice, true)) kill(mpirun.id(), SIGUSR1);
  }
}

int run_batch(const BatchOptions& options) {
  SlurmJob job;
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = [](int) { has_notice = 1; };
  sigaction(SIGTERM, &action, nullptr);
  job.drop_inherited_requeues();
  if (job.requeues() != 0) {
    tell(fmt::format("this is run {} of the job, which has been requeued", job.requeues() + 1));
    withdraw_words_for_first_run();
  }
  const Duration between_looks = job.time_between_looks();
  const Guards guards(job, between_looks, options.requeues);
  const int status = options.is_mpi ? run_mpi(options) : run_native(job, between_looks, options);
  if (status == 0) return tell("the job has finished"), 0;
  if (const auto state = job.state(); state && !state->is_running) return status;  // Slurm has ended this run.
  if (status != kExitRunAgain && job.has_all_nodes())
    return tell(fmt::format("the job has failed with status {}", status)), status;
  tell(status == kExitRunAgain ? "the job is saved but unfinished, so it is requeued"
                               : "the job could not go on without a lost node, so it is requeued");
  if (!job.requeue(options.requeues))
    tell("it cannot be requeued, since Slurm refuses or --requeues is used up: submit it again");
  return status;
}

const Command kBatch("batch", "Run a Slurm batch job through failures and time limits", [](CLI::App& app) {
  const auto options = std::make_shared<BatchOptions>();
  app.footer(
      "It is the last line of a script for sbatch:\n"
      "  #SBATCH --no-kill --requeue --open-mode=append --signal=B:TERM@300\n"
      "  exec sennit batch PROGRAM\n"
      "The program must join with `survive`, unless --mpi is given.");
  app.add_flag("--mpi", options->is_mpi, "The command is the arguments of `sennit mpirun`");
  app.add_option("--restart", options->restarts, "Restart each rank that fails up to this many times")
      ->capture_default_str()
      ->check(CLI::Range(0, std::numeric_limits<int>::max()))
      ->excludes("--mpi");
  app.add_option("--requeues", options->requeues, "Requeue the job up to this many times")
      ->capture_default_str()
      ->check(CLI::Range(0, std::numeric_limits<int>::max()));
  app.add_flag("--task", options->is_task)->group("");
  app.add_option("--guard", options->guarded_host)->group("");
  app.add_option("--every", options->seconds_between_looks)->group("");
  const CLI::Option* const command = add_command_to_run(app);
  app.callback([options, command, &app] {
    if (!options->guarded_host.empty())
      return guard_batch_host(options->guarded_host, timeout_from_seconds(options->seconds_between_looks),
                              options->requeues);
    options->command = command_to_run(app, command);
    if (options->command.empty()) throw CLI::RequiredError("command");
    const int status = options->is_task ? run_task(options->command, options->restarts) : run_batch(*options);
    if (status != 0) throw CLI::RuntimeError(status);
  });
});

}  // namespace
}  // namespace sennit::tool
