#pragma once

#include <sys/wait.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <ostream>
#include <random>
#include <string>

namespace sennit::test {

struct ShellResult {
  int status = -1;
  std::string output;  ///< Standard output and standard error together.

  friend std::ostream& operator<<(std::ostream& out, const ShellResult& result) {
    return out << "exit status " << result.status << ", output:\n" << result.output;
  }
};

inline constexpr int kShellSeconds = 240;

/// Runs a bash script to its end, or for `limit_seconds`. The programs of this build come first in its PATH. That limit
/// and those of its `timeout` commands are guards against stalls, as in docs/internals/scenarios.md.
inline ShellResult shell(const std::string& script, int limit_seconds = kShellSeconds) {
  std::string quoted;
  for (const char letter : script) quoted += letter == '\'' ? std::string("'\\''") : std::string(1, letter);
  // Open MPI 4's launchers and daemons make and remove a folder that they all share. One that loses the race fails.
  const std::string mpi_folder = "/tmp/sennit-test-mpi." + std::to_string(std::random_device()());
  const std::string guard_clock = mpi_folder + ".guard-clock";
  // Most scripts begin with a first job. Those about that word unset it.
  const std::string command = "export SENNIT_MAY_START_FRESH=1 OMPI_MCA_orte_tmpdir_base=" + mpi_folder +
                              " GUARD_CLOCK=" + guard_clock +
                              " PATH=\"" SENNIT_BUILD_DIR "/tests/guards/bin:" SENNIT_BUILD_DIR "/bin:" SENNIT_BUILD_DIR
                              "/tests:$PATH\"; guard-clock $$; timeout -k 5 " +
                              std::to_string(limit_seconds) + " bash -c '" + quoted + "' </dev/null 2>&1";
  ShellResult result;
  FILE* pipe = popen(command.c_str(), "r");
  if (pipe == nullptr) return result;
  std::array<char, 4096> chunk{};
  while (const std::size_t size = std::fread(chunk.data(), 1, chunk.size(), pipe)) {
    result.output.append(chunk.data(), size);
  }
  const int status = pclose(pipe);
  if (WIFEXITED(status)) result.status = WEXITSTATUS(status);
  std::error_code ignored;
  std::filesystem::remove_all(mpi_folder, ignored);
  std::filesystem::remove(guard_clock, ignored);
  return result;
}

}  // namespace sennit::test
