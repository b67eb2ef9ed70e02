#include "processor.hpp"

#include <fmt/core.h>

#include <fstream>
#include <map>

#include "base/typed_text.hpp"

namespace sennit::tool {

std::string describe_processor() {
  std::map<std::string, std::string> fields;
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line) && !line.empty();) {
    const std::size_t colon = line.find(':');
    if (colon != std::string::npos)
      fields[std::string(trimmed(line.substr(0, colon)))] = trimmed(line.substr(colon + 1));
  }
  if (fields.contains("CPU part"))
    return fmt::format("arm64 (implementer {}, part {})", fields["CPU implementer"], fields["CPU part"]);
  if (!fields.contains("model name")) return "an unknown processor";
  return fmt::format("{} (family {}, model {})", fields["model name"], fields["cpu family"], fields["model"]);
}

}  // namespace sennit::tool
