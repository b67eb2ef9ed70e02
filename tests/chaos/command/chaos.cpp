// `sennit chaos`: real processes under load and faults, and the check of their record. See docs/internals/chaos.md.
#include "chaos/check/checks.hpp"
#include "chaos/idle/idle_trial.hpp"
#include "chaos/lab/trial.hpp"
#include "chaos/worker/worker.hpp"
#include "command.hpp"

namespace sennit::tool {
namespace {

void define_digest(CLI::App& command) {
  struct Options {
    std::vector<std::string> folders;
    std::string into;
    std::uint32_t sample = 4096;
  };
  const auto options = std::make_shared<Options>();
  command.add_option("folder", options->folders, "Where records are")->required()->check(CLI::ExistingDirectory);
  command.add_option("--into", options->into, "Where the digests go")->required();
  command.add_option("--sample", options->sample, "Keep the times of one message in so many")
      ->check(CLI::PositiveNumber);
  command.callback([options] { chaos::digest_all(options->folders, options->into, options->sample); });
}

void define_check(CLI::App& command) {
  const auto options = std::make_shared<chaos::CheckOptions>();
  command.add_option("folder", options->folders, "Where digests are")->required()->check(CLI::ExistingDirectory);
  command.add_option("--faults", options->faults, "A file of lines KIND Ranks BEGIN END [SLACK]");
  command.add_option("--skew", options->skew_seconds, "Seconds by which the machines' clocks may disagree");
  command.callback([options] {
    if (!chaos::check_and_report(*options)) throw CLI::RuntimeError(1);
  });
}

void define_show(CLI::App& command) {
  const auto file = std::make_shared<std::string>();
  command.add_option("record", *file)->required()->check(CLI::ExistingFile);
  command.callback([file] {
    const chaos::Record record{std::filesystem::path(*file)};
    for (const chaos::Entry& entry : record.entries())
      fmt::print("{}\n", chaos::describe(record.facts().incarnation, entry));
  });
}

void define(CLI::App& command) {
  const auto options = std::make_shared<chaos::LabOptions>();
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed, "Decides the faults");
  command.add_option("--hosts", options->hosts)->check(CLI::Range(2, 200));
  command.add_option("--per-host", options->per_host, "Workers on each host")->check(CLI::Range(1, 32));
  command.add_option("--rails", options->rails, "Adapters of each host")->check(CLI::Range(1, 2));
  command.add_option("--faults", options->faults, "How many, shared among the workers");
  command.add_option(
      "--kinds", options->kinds,
      "Only these: kill close pause cut cut-in cut-out narrow narrower loss storm; "
      "or, which are never drawn by default: cut-host cut-two-hosts one-way blackhole apart unplug unplug-second");
  command.add_option("--script", options->script, "These faults instead, each as WORKER:KIND:WAIT:LENGTH in seconds");
  command.add_option("--gap", options->gap_seconds, "Mean seconds between one worker's faults");
  command.add_option("--seconds", options->seconds, "Run for at least so long");
  command.add_option("--loss", options->loss_percent, "Percent of all packets lost");
  command.add_option("--operations", options->operations, "And until a worker has posted so many, or for 60 s more");
  command.add_option("--late-start", options->late_start_seconds, "Worker 0 posts nothing for so many seconds");
  command.add_flag("--calm", options->no_network_faults, "No delayed, repeated or damaged packets");
  command.add_option("--rate", options->rate, "Each worker's sends and accesses a second; 0 is as many as can be");
  command.add_option("--bystanders", options->bystanders,
                     "Further addresses that each worker inserts and never contacts, as in a large job");
  command.add_flag("--lose-host", options->lose_host, "Kill host 0 at the end, and compare the others' latency");
  command.add_option("--worker", options->worker, "Another program in place of `sennit chaos worker`");
  command.add_option("--bindings", options->bindings, "The workers use these in turn, and talk to each other")
      ->check(CLI::IsMember({"cpp", "c", "python", "libfabric"}));
  command
      .add_option("--workload", options->workload,
                  "Operations between neighbours, a surviving job, or a crowd at one hub")
      ->check(CLI::IsMember({"operations", "job", "crowd"}));
  command.add_option("--largest", options->largest, "Bytes in one operation")
      ->check(CLI::Range(chaos::kLargePayload, chaos::kHugePayload));
  command.add_option("--network", options->profile, "A profile of bench/netlab");
  command.add_option("--delay", options->delay_us, "Microseconds each way; it needs `delay-line` built");
  command.add_option("--folder", options->folder, "A new folder for the records; by default in /dev/shm");
  command.add_flag("--keep", options->keep, "Keep it even if every promise held");
  chaos::define_worker(*command.add_subcommand("worker", "Be one incarnation of one worker, on any machine"),
                       chaos::open_sennit);
  chaos::define_idle_trial(
      *command.add_subcommand("idle", "Check restarts and a partition between ranks whose sessions lie idle"));
  define_digest(*command.add_subcommand("digest", "Reduce ended workers' records to what `check` needs"));
  define_check(*command.add_subcommand("check", "Hold the digests of a run against each promise"));
  define_show(*command.add_subcommand("show", "Print each operation of a record"));
  command.callback([options, &command] {
    if (command.get_subcommands().empty() && !chaos::run_trial(*options)) throw CLI::RuntimeError(1);
  });
}

const Command kCommand("chaos", "Check the promises between real processes, under load and faults", define);

}  // namespace
}  // namespace sennit::tool
