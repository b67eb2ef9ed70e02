#pragma once

#include "night/process/library.hpp"

namespace sennit::night {

/// Two ranks move a gibibyte, far more than any cache holds, in sends, reads and writes of this size. The data is fresh
/// each time, and every byte is checked. Rank 0 prints the milliseconds for a GB as JSON. Returns the exit status.
int print_bulk_figures(Library& library, std::size_t size_bytes);

}  // namespace sennit::night
