// `sennit chaos`: real processes under load and faults, and the check of their record. See docs/internals/chaos.md.
// The subcommands here work on any machine. All else is the lab's, whose command line is in tests/chaos/__main__.py.
#include <unistd.h>

#include "chaos/check/checks.hpp"
#include "chaos/lab/injector.hpp"
#include "chaos/worker/idle_worker.hpp"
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
  command.add_flag("--complete{false}", options->records_can_be_lost, "No record was lost with its machine");
  command.callback([options] {
    if (!chaos::check_and_report(*options)) throw CLI::RuntimeError(1);
  });
}

void define_show(CLI::App& command) {
  const auto file = std::make_shared<std::string>();
  command.add_option("record", *file)->required()->check(CLI::ExistingFile);
  const CLI::Option* count = command.add_flag("--count")->description("Print only how many there are");
  command.callback([file, count] {
    const chaos::Record record{std::filesystem::path(*file)};
    if (*count) return fmt::print("{}\n", record.entries().size());
    for (const chaos::Entry& entry : record.entries())
      fmt::print("{}\n", chaos::describe(record.facts().incarnation, entry));
  });
}

void define_latency(CLI::App& command) {
  const CLI::Option* folder = command.add_option("folder")->required()->check(CLI::ExistingDirectory);
  const CLI::Option* fault = command.add_option("fault")->description("A line of a file of faults")->required();
  command.callback(
      [=] { chaos::print_latency_around(folder->as<std::string>(), chaos::parse_fault(fault->as<std::string>())); });
}

void define_inject(CLI::App& command) {
  const CLI::Option* hosts = command.add_option("hosts")->required();
  const CLI::Option* seed = command.add_option("seed")->required();
  command.callback([=] { chaos::inject_faults(hosts->as<int>(), seed->as<std::uint64_t>()); });
}

void define_idle_worker(CLI::App& command) {
  const CLI::Option* seed = command.add_option("--seed")->required();
  const CLI::Option* restarts = command.add_option("--restarts")->required();
  command.callback([=] { chaos::run_idle_worker(seed->as<std::uint64_t>(), restarts->as<int>()); });
}

[[noreturn]] void become_lab() {
  std::vector<const char*> words = {"/usr/bin/python3", "-Bu", SENNIT_SOURCE_DIR "/tests/chaos"};
  words.insert(words.end(), std::ranges::find(given_words, std::string_view("chaos")) + 1, given_words.end());
  words.push_back(nullptr);
  setenv("CHAOS_BUILD", SENNIT_BUILD_DIR, 1);
  execv(words[0], const_cast<char* const*>(words.data()));
  throw std::system_error(errno, std::generic_category(), words[0]);
}

void define(CLI::App& command) {
  chaos::define_worker(*command.add_subcommand("worker", "Be one incarnation of one worker, on any machine"),
                       chaos::open_sennit);
  define_idle_worker(*command.add_subcommand("idle-worker", "Be one rank of `sennit chaos idle`"));
  define_digest(*command.add_subcommand("digest", "Reduce ended workers' records to what `check` needs"));
  define_check(*command.add_subcommand("check", "Hold the digests of a run against each promise"));
  define_show(*command.add_subcommand("show", "Print each operation of a record"));
  define_latency(*command.add_subcommand("latency", "Compare the latency of the ranks that a fault spared"));
  define_inject(*command.add_subcommand("inject", "Be the lab's fault injector"));
  command.prefix_command()->set_help_flag();
  command.callback([&command] {
    if (command.get_subcommands().empty()) become_lab();
  });
}

const Command kCommand("chaos", "Check the promises between real processes, under load and faults", define);

}  // namespace
}  // namespace sennit::tool
