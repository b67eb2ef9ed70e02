#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "observe/fields.hpp"

namespace sennit {
namespace {

/// Groups samples by the name of their metric, since the format wants each name's together under one heading.
class Families {
 public:
  void add(const std::string& name, const char* help, const std::string& labels, std::uint64_t value) {
    std::string& text = by_name_[name];
    const char* type = name.ends_with("_total") ? "counter" : "gauge";
    if (text.empty()) text = fmt::format("# HELP sennit_{0} {1}\n# TYPE sennit_{0} {2}\n", name, help, type);
    text += fmt::format("sennit_{}{{{}}} {}\n", name, labels, value);
  }

  /// Adds a sample for each numeric field of `value`. Its metric's name is `pattern` with the field's name filled in.
  void add_fields(const auto& value, fmt::format_string<const char*&> pattern, const std::string& labels) {
    observe::for_each_field(value, [&]<class Field>(const char* name, const Field& field, const char* help) {
      if constexpr (std::is_integral_v<Field>) add(fmt::format(pattern, name), help, labels, field);
    });
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, text] : by_name_) all += text;
    return all;
  }

 private:
  std::map<std::string, std::string> by_name_;
};

}  // namespace

std::string to_prometheus(std::span<const Inspection> endpoints) {
  Families families;
  for (const Inspection& endpoint : endpoints) {
    const std::string labels = fmt::format("endpoint=\"{}\"", endpoint.address.to_string());
    families.add_fields(endpoint.statistics, "{}_total", labels);
    families.add_fields(endpoint.gauges, "{}", labels);
    for (const InspectedPeer& peer : endpoint.worst_peers) {
      families.add_fields(peer, "peer_{}", fmt::format("{},peer=\"{}\"", labels, peer.address.to_string()));
    }
    std::uint64_t oldest = 0;
    for (const InspectedOperation& operation : endpoint.waiting) oldest = std::max(oldest, operation.age_ms);
    families.add("longest_wait_ms", "the age of the oldest pending operation or unexpected message", labels, oldest);
  }
  return families.text();
}

}  // namespace sennit
