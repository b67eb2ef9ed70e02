// For tests that start jobs of real processes.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/shell.hpp"

namespace sennit::test {

inline int occurrences(const ShellResult& result, const std::string& text) {
  int count = 0;
  for (std::size_t at = 0; (at = result.output.find(text, at)) != std::string::npos; ++at) ++count;
  return count;
}

/// Every rank said so, as tests/programs/job_rank.cpp does.
inline void expect_all_ok(const ShellResult& result, int ranks) {
  ASSERT_EQ(result.status, 0) << result;
  for (int rank = 0; rank < ranks; ++rank) {
    ASSERT_EQ(occurrences(result, fmt::format("ok {} of {}\n", rank, ranks)), 1) << result;
  }
}

/// Runs a script that has: $dir, a fresh folder; $host, a loopback address of its own, so that any port is free
/// there; a key; a name for its jobs; and `wait_all`, which fails if any background command that was noted with
/// `started` did.
inline ShellResult job_script(const std::string& script, int limit_seconds = kShellSeconds) {
  return shell(R"(
    dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT
    host=127.$((1 + RANDOM % 60)).$(($$ >> 8 & 255)).$(($$ & 255))
    export SENNIT_KEY=test-$$ SENNIT_JOB_NAME=test-$$
    pids=(); started() { pids+=($!); }
    wait_all() { local status=0; for pid in "${pids[@]}"; do wait $pid || status=$?; done; return $status; }
  )" + script,
               limit_seconds);
}

}  // namespace sennit::test
