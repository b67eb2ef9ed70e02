#include "bench/benchmark.hpp"

namespace sennit::tool::bench {
namespace {

const Command kBench("bench", "Measure latency, rates and bandwidth; run it as the ranks of a job", [](CLI::App& app) {
  app.footer("For example: sennit run -n 2 -- sennit bench latency");
  Benchmark::add_all(app);
});

}  // namespace

void add_sizes(CLI::App& app, std::vector<std::size_t>& sizes) {
  app.add_option("--sizes", sizes, "Sizes in bytes, such as 8,4K,1M")
      ->delimiter(',')
      ->transform(CLI::AsSizeValue(false).description(""));
}

}  // namespace sennit::tool::bench
