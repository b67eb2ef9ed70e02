// Prometheus's text format.
#pragma once

#include <fmt/core.h>

#include <map>
#include <string>

#include "base/duration_counts.hpp"
#include "base/utf8.hpp"

namespace sennit::observe {

inline std::string label(std::string_view name, std::string_view value) {
  std::string text = std::string(name) + "=\"";
  for (const char letter : valid_utf8(value)) {
    if (letter == '"' || letter == '\\' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

/// Groups samples by the name of their metric, since the format wants each name's together under one heading.
class MetricFamilies {
 public:
  void add(const std::string& name, const char* help, const std::string& labels, auto value) {
    family(name, help, name.ends_with("_total") ? "counter" : "gauge") += sample(name, labels, value);
  }

  void add_histogram(const std::string& name, const char* help, const std::string& labels,
                     const DurationCounts& times) {
    std::string& text = family(name, help, "histogram");
    std::uint64_t count = 0;
    for (std::size_t bucket = 0; bucket < times.counts.size(); ++bucket) {
      const bool is_last = bucket + 1 == times.counts.size();
      const std::string bound = is_last ? "+Inf" : fmt::format("{}", DurationCounts::bound_seconds(bucket));
      text += sample(name + "_bucket", labels + ',' + label("le", bound), count += times.counts[bucket]);
    }
    text +=
        sample(name + "_sum", labels, static_cast<double>(times.sum_ns) / 1e9) + sample(name + "_count", labels, count);
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, text] : by_name_) all += text;
    return all;
  }

 private:
  static std::string sample(const std::string& name, const std::string& labels, auto value) {
    return fmt::format("sennit_{}{{{}}} {}\n", name, labels, value);
  }

  std::string& family(const std::string& name, const char* help, const char* type) {
    std::string& text = by_name_[name];
    if (text.empty()) text = fmt::format("# HELP sennit_{0} {1}\n# TYPE sennit_{0} {2}\n", name, help, type);
    return text;
  }

  std::map<std::string, std::string> by_name_;
};

}  // namespace sennit::observe
