#pragma once

#include "night/process/library.hpp"

namespace sennit::night {

/// What `sennit bench` measures, over a baseline's library and two ranks, for bench/run two-hosts. Rank 0 prints a line
/// of JSON as each figure is done, so a library that hangs or crashes keeps its earlier ones. Returns the exit status.
int print_pair_figures(Library& library);

}  // namespace sennit::night
