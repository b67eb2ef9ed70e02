// A scenario tries the built product from outside, with real processes. docs/internals/scenarios.md explains how to
// write one.
#pragma once

#include <initializer_list>
#include <string>
#include <vector>

namespace sennit::test {

/// Whose MPI or PyTorch a scenario uses. Each but the first is the variable that says where it is installed.
inline constexpr const char* kDebian = "";
inline constexpr const char* kOpenMpi5 = "OPEN_MPI_5";
inline constexpr const char* kMpich = "MPICH";
inline constexpr const char* kLatestTorch = "TORCH_PYTHON";

/// A scenario is confined to this many cores, which it shares with others unless it asks for all of them.
inline constexpr int kOwnCores = 4;
/// No other test runs meanwhile, and the scenario may use every core.
inline constexpr int kWholeMachine = 0;
/// No other test runs meanwhile, and the scenario is confined to kOwnCores.
inline constexpr int kAlone = -1;

struct Scenario {
  std::string name;
  /// Each makes a test of its own, in which its words are the script's arguments.
  std::vector<std::string> cases = {""};
  /// So does each of these. All but kDebian are labelled `latest`.
  std::vector<std::string> versions = {kDebian};
  /// How many cores it needs at once, up to kOwnCores, or kWholeMachine or kAlone.
  int cores = 1;
  /// What goes wrong, if the bug is still open. The script is then expected to fail.
  std::string open = {};
  /// Bash, with the functions of functions.sh. It exits with 0 if all is well, and with 2 if its set-up has failed.
  std::string script;
};

/// Makes tests of a table. In tests/job/scenarios/exits_test.cpp, the row `one` becomes the test job/exits.one.
struct Scenarios {
  Scenarios(std::initializer_list<Scenario> rows, const char* file = __builtin_FILE());
};

}  // namespace sennit::test
