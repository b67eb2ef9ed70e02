#include "run/strays.hpp"

#include <unistd.h>

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

namespace sennit::tool {
namespace {

namespace fs = std::filesystem;

struct Process {
  pid_t parent = 0, group = 0;
  std::uint64_t started = 0;  ///< In clock ticks since the machine has.
};

/// The fields are those of proc_pid_stat(5).
std::map<pid_t, Process> list_processes() {
  constexpr int kFieldsFromGroupToStart = 16;
  std::map<pid_t, Process> all;
  std::error_code error;
  if (fs::read_symlink("/proc/self", error) != std::to_string(getpid())) return all;
  for (fs::directory_iterator entry("/proc", error); entry != fs::directory_iterator(); entry.increment(error)) {
    pid_t pid = 0;
    if (!(std::istringstream(entry->path().filename().string()) >> pid)) continue;
    std::string line, skipped;
    std::getline(std::ifstream(entry->path() / "stat"), line, '\0');
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    Process process;
    fields >> skipped >> process.parent >> process.group;
    for (int i = 0; i < kFieldsFromGroupToStart; ++i) fields >> skipped;
    if (fields >> process.started) all.emplace(pid, process);
  }
  return all;
}

bool has_variable(pid_t pid, const std::string& variable) {
  std::ifstream environment(fs::path("/proc") / std::to_string(pid) / "environ");
  for (std::string each; std::getline(environment, each, '\0');) {
    if (each == variable) return true;
  }
  return false;
}

}  // namespace

std::vector<pid_t> find_launched(pid_t group, const std::set<pid_t>& ranks, const std::string& mark) {
  const std::map<pid_t, Process> all = list_processes();
  const std::uint64_t launched = all.contains(group) ? all.at(group).started : 0;
  std::set<pid_t> ours = ranks;
  std::multimap<pid_t, pid_t> children;
  for (const auto& [pid, process] : all) {
    if (process.group == group || (process.started >= launched && has_variable(pid, mark))) ours.insert(pid);
    children.emplace(process.parent, pid);
  }
  std::vector<pid_t> found(ours.begin(), ours.end());
  for (std::size_t i = 0; i < found.size(); ++i) {
    for (auto [child, end] = children.equal_range(found[i]); child != end; ++child) {
      if (ours.insert(child->second).second) found.push_back(child->second);
    }
  }
  return found;
}

std::vector<pid_t> find_strays(pid_t group, const std::set<pid_t>& ranks, const std::string& mark) {
  std::vector<pid_t> found = find_launched(group, ranks, mark);
  std::erase_if(found, [group](pid_t pid) { return getpgid(pid) == group; });
  return found;
}

}  // namespace sennit::tool
