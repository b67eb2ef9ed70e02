// Bugs that the variable CHAOS_BUG plants in a worker, to show that the checker finds them.
#pragma once

#include "chaos/worker/library.hpp"

namespace sennit::chaos {

bool is_planted(std::string_view bug);

/// Puts the bug, if there is one, between the worker and the library.
std::unique_ptr<Library> with_planted_bug(std::unique_ptr<Library> real);

}  // namespace sennit::chaos
