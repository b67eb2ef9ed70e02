// The night over any libfabric provider with reliable datagram endpoints. Sennit's `Job` only trades the addresses and
// keys beforehand, so that this program starts under the same launchers; it is idle while the night runs.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bulk_figures.hpp"
#include "fabric_library.hpp"
#include "night/process/program.hpp"
#include "pair_figures.hpp"

int main(int argc, char** argv) try {
  CLI::App app("The imaging night over libfabric");
  sennit::night::Program program(app);
  std::string provider;
  app.add_option("--provider", provider, "Such as 'tcp;ofi_rxm', 'udp;ofi_rxd' or sennit")->required();
  std::size_t bulk_bytes = 0;
  app.add_option("--bulk", bulk_bytes, "Instead of the night, measure transfers of this size between two ranks");
  bool pair = false;
  app.add_flag("--pair", pair, "Instead of the night, measure latency and rates between two ranks");
  bool yields = false;
  app.add_flag("--yield", yields, "Offer the core after each empty poll, for ranks that share cores");
  CLI11_PARSE(app, argc, argv);

  sennit::night::FabricLibrary library(provider, yields);
  const int status = bulk_bytes != 0 ? sennit::night::print_bulk_figures(library, bulk_bytes)
                     : pair          ? sennit::night::print_pair_figures(library)
                                     : program.print(program.run("libfabric " + provider, library));
  library.linger();
  return status;
} catch (const std::exception& error) {
  fmt::print(stderr, "night-libfabric: {}\n", error.what());
  return 1;
}
