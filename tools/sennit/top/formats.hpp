#pragma once

#include <string>
#include <string_view>

#include "top/job_view.hpp"

namespace sennit::tool {

/// The view for a person, with at most so many machines.
std::string to_table(const JobView& view, std::string_view job, std::size_t most_machines);
/// The view in Prometheus's text format, with the labels `job`, `machine` and `rank`.
std::string to_metrics(const JobView& view, std::string_view job);

}  // namespace sennit::tool
