#include "bench/benchmark.hpp"

#include <map>
#include <string>

namespace sennit::tool::bench {
namespace {

auto& benchmarks() {
  static std::map<std::string, std::pair<const char*, Command::Define>> by_name;
  return by_name;
}

const Command kBench("bench", "Measure latency, rates and bandwidth; run it as the ranks of a job", [](CLI::App& app) {
  app.require_subcommand(1);
  app.footer("For example: sennit run -n 2 -- sennit bench latency");
  for (const auto& [name, entry] : benchmarks()) entry.second(*app.add_subcommand(name, entry.first));
});

}  // namespace

Benchmark::Benchmark(const char* name, const char* summary, Command::Define define) {
  benchmarks()[name] = {summary, define};
}

void add_sizes(CLI::App& app, std::vector<std::size_t>& sizes) {
  app.add_option("--sizes", sizes, "Sizes in bytes, such as 8,4K,1M")
      ->delimiter(',')
      ->transform(CLI::AsSizeValue(false).description(""));
}

}  // namespace sennit::tool::bench
