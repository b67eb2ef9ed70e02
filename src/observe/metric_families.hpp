// Prometheus's text format.
#pragma once

#include <fmt/core.h>

#include <map>
#include <string>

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
    std::string& text = by_name_[name];
    const char* type = name.ends_with("_total") ? "counter" : "gauge";
    if (text.empty()) text = fmt::format("# HELP sennit_{0} {1}\n# TYPE sennit_{0} {2}\n", name, help, type);
    text += fmt::format("sennit_{}{{{}}} {}\n", name, labels, value);
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, text] : by_name_) all += text;
    return all;
  }

 private:
  std::map<std::string, std::string> by_name_;
};

}  // namespace sennit::observe
