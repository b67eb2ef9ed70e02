#pragma once

#include <CLI/App.hpp>
#include <string>

#include "night/options.hpp"

namespace sennit::night {

/// Adds the night's flags to a command line. The options must outlive the parsing.
void add_arguments(CLI::App& app, Options& options);

std::string pattern_name(PatternKind pattern);

}  // namespace sennit::night
