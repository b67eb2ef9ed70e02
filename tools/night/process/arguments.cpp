#include "night/process/arguments.hpp"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <vector>

namespace sennit::night {
namespace {

const std::vector<std::string> kPatternNames = {"night", "all-to-all", "chain", "phases"};

}  // namespace

std::string pattern_name(PatternKind pattern) { return kPatternNames.at(static_cast<std::size_t>(pattern)); }

void add_arguments(CLI::App& app, Options& options) {
  // Callbacks run in the order of definition, and --fraction needs the size of a step.
  app.add_option("--step-bytes", options.step_bytes, "Bulk for each process and step, such as 6MB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI::Option* steps =
      app.add_option("--steps", options.steps, "Steps to time")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option_function<double>(
         "--fraction", [&options](double fraction) { options.steps = options.steps_in(fraction); },
         "Share of a whole night to run: 0.01 is 50 steps")
      ->check(CLI::PositiveNumber)
      ->excludes(steps);
  app.add_option("--warmup", options.warmup_steps, "Untimed steps to run first")->capture_default_str();
  app.add_option("--seed", options.seed, "Decides all traffic and data")->capture_default_str();
  app.add_option_function<std::string>(
         "--pattern",
         [&options](const std::string& name) {
           options.pattern = static_cast<PatternKind>(std::ranges::find(kPatternNames, name) - kPatternNames.begin());
         },
         "The night, or other traffic in lock step")
      ->check(CLI::IsMember(kPatternNames));
  app.add_flag("--flip-bit", options.flip_bit, "Damage one received bit, to show that the run then fails");
}

}  // namespace sennit::night
