#include "base/mpirun_stream.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <set>

#include "base/processes.hpp"

namespace sennit {
namespace {

namespace fs = std::filesystem;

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
    if (initial_variable(parent, "OMPI_COMM_WORLD_RANK").empty() && initial_variable(parent, "MPI_LOCALRANKID").empty())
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
