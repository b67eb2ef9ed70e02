#include "base/processes.hpp"

#include <fmt/core.h>

#include <fstream>

namespace sennit {
namespace {

/// The rest of the first entry with this prefix, in a file of /proc. It is empty if there is none.
std::string entry_of(const std::string& process, const char* file, char separator, std::string_view prefix) {
  std::ifstream entries(fmt::format("/proc/{}/{}", process, file));
  for (std::string entry; std::getline(entries, entry, separator);) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return "";
}

}  // namespace

std::string parent_of(const std::string& process) { return entry_of(process, "status", '\n', "PPid:\t"); }

std::string initial_variable(const std::string& process, std::string_view name) {
  return entry_of(process, "environ", 0, fmt::format("{}=", name));
}

}  // namespace sennit
