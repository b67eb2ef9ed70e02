#include "base/mpirun_stream.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <set>

namespace sennit {
namespace {

namespace fs = std::filesystem;

/// The rest of the first entry with this prefix, in a file of /proc. It is empty if there is none.
std::string entry_of(const std::string& process, const char* file, char separator, std::string_view prefix) {
  std::ifstream entries(fmt::format("/proc/{}/{}", process, file));
  for (std::string entry; std::getline(entries, entry, separator);) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return "";
}

std::string parent_of(const std::string& process) { return entry_of(process, "status", '\n', "PPid:\t"); }

std::string errors_of(const std::string& process) { return fmt::format("/proc/{}/fd/2", process); }

}  // namespace

void write_announcement(int stream, std::string_view prefix, std::string_view news) {
  const std::string lines = fmt::format("{0} {1} .\n{0} {1} .\n", prefix, news);
  while (write(stream, lines.data(), lines.size()) < 0 && errno == EINTR) continue;
}

std::deque<std::string> lineage() {
  std::error_code ignored;
  for (std::deque<std::string> processes{fs::read_symlink("/proc/self", ignored).string()};;) {
    std::string parent = parent_of(processes.front());
    if (entry_of(parent, "environ", 0, "OMPI_COMM_WORLD_RANK=").empty() &&
        entry_of(parent, "environ", 0, "MPI_LOCALRANKID=").empty())
      return processes;
    processes.push_front(std::move(parent));
  }
}

int open_launchers_pipe(const std::deque<std::string>& processes) {
  std::error_code ignored;
  std::set<fs::path> held;
  for (fs::directory_iterator each(fmt::format("/proc/{}/fd", parent_of(processes.front())), ignored), end; each != end;
       each.increment(ignored))
    held.insert(fs::read_symlink(*each, ignored));
  for (const std::string& process : processes) {
    const fs::path target = fs::read_symlink(errors_of(process), ignored);
    if (target.native().starts_with("pipe:") && held.contains(target))
      return open(errors_of(process).c_str(), O_WRONLY | O_CLOEXEC);
  }
  return -1;
}

}  // namespace sennit
