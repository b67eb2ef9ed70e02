#include <fmt/core.h>

#include <algorithm>

#include "observe/fields.hpp"
#include "observe/metric_families.hpp"

namespace sennit {
namespace {

/// Adds a sample for each numeric field of `value`. Its metric's name is `pattern` with the field's name filled in.
void add_fields(observe::MetricFamilies& families, const auto& value, fmt::format_string<const char*&> pattern,
                const std::string& labels) {
  observe::for_each_field(value, [&]<class Field>(const char* name, const Field& field, const char* help) {
    if constexpr (std::is_integral_v<Field>) families.add(fmt::format(pattern, name), help, labels, field);
  });
}

}  // namespace

std::string to_prometheus(std::span<const Inspection> endpoints) {
  observe::MetricFamilies families;
  for (const Inspection& endpoint : endpoints) {
    const std::string labels = fmt::format("endpoint=\"{}\"", endpoint.address.to_string());
    add_fields(families, endpoint.statistics, "{}_total", labels);
    add_fields(families, endpoint.gauges, "{}", labels);
    for (const InspectedPeer& peer : endpoint.worst_peers) {
      add_fields(families, peer, "peer_{}", fmt::format("{},peer=\"{}\"", labels, peer.address.to_string()));
    }
    std::uint64_t oldest = 0;
    for (const InspectedOperation& operation : endpoint.waiting) oldest = std::max(oldest, operation.age_ms);
    families.add("longest_wait_ms", "the age of the oldest pending operation or unexpected message", labels, oldest);
  }
  return families.text();
}

}  // namespace sennit
