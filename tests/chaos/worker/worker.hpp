#pragma once

#include <CLI/CLI.hpp>

#include "chaos/worker/library.hpp"

namespace sennit::chaos {

/// Gives the command a worker's options, and makes it run one incarnation over this library until its time is up or
/// SIGTERM.
void define_worker(CLI::App& command, const OpenLibrary& open);

/// The whole of a program for `sennit chaos --worker` or `--bindings`.
template <class OnTrial>
int worker_main(int argc, char** argv) {
  CLI::App program("A worker of `sennit chaos`");
  define_worker(program, [](const Seat& seat) { return std::make_unique<OnTrial>(seat); });
  CLI11_PARSE(program, argc, argv);
  return 0;
}

}  // namespace sennit::chaos
