// The baselines' measurement of large transfers, over Sennit's own interface.
#include <CLI/CLI.hpp>

#include "bulk_figures.hpp"
#include "sennit/night/sennit_library.hpp"

int main(int argc, char** argv) {
  CLI::App app("Large transfers between two ranks");
  std::size_t size_bytes = 0;
  app.add_option("--bulk", size_bytes, "Bytes in each")->required()->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  sennit::tool::SennitLibrary library(/*survive=*/false);
  const int status = sennit::night::print_bulk_figures(library, size_bytes);
  library.job().barrier();
  return status;
}
