// The GoogleTest program that holds every table of scenarios. With --ctest FOLDER it describes them to ctest.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "scenario/scenario.hpp"
#include "support/measured_run.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

constexpr int kSetUpFailed = 2, kSkipped = 77, kCommandNotFound = 127;
/// The unit of tests/schedule.
constexpr int kQuartersOfSlice = 4 * kOwnCores;

/// One case of a scenario, on one version.
struct Trial {
  Scenario row;
  std::string folder, suite, name, arguments, version;
};

std::vector<Trial>& trials() {
  static std::vector<Trial> all;
  return all;
}

std::vector<int> usable_cores() {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

/// The slice that ctest has allotted to this process, or else all of its cores.
std::string allotted_cores() {
  std::vector<int> cores = usable_cores();
  std::size_t slice = 0;
  const char* allotted = std::getenv("CTEST_RESOURCE_GROUP_0_SLICES");
  if (allotted != nullptr && std::sscanf(allotted, "id:%zu", &slice) == 1 && (slice + 1) * kOwnCores <= cores.size()) {
    cores = {&cores[slice * kOwnCores], &cores[slice * kOwnCores] + kOwnCores};
  }
  return fmt::format("{}", fmt::join(cores, ","));
}

/// Returns the script's exit status. Its output goes to ours.
int play(const Trial& trial) {
  const std::string cores = allotted_cores();
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    execlp("taskset", "taskset", "-c", cores.c_str(), SENNIT_SOURCE_DIR "/tests/scenario/play", SENNIT_BUILD_DIR,
           trial.folder.c_str(), trial.version.c_str(), trial.row.script.c_str(), trial.arguments.c_str(), nullptr);
    _exit(kCommandNotFound);
  }
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) != child) return -1;
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

class TrialTest : public testing::Test {
 public:
  explicit TrialTest(const Trial& trial) : trial_(trial) {}

  void TestBody() override {
    SENNIT_SKIP_WITHOUT_NETLAB();
    if (!trial_.version.empty()) {
      const char* path = std::getenv(trial_.version.c_str());
      SENNIT_SKIP_WITHOUT(path != nullptr && std::filesystem::exists(path), "an installation in " + trial_.version);
    }
    const int status = play(trial_);
    SENNIT_SKIP_WITHOUT(status != kSkipped, "what its script has named");
    ASSERT_NE(status, kSetUpFailed) << "Its set-up or its control has failed.";
    if (trial_.row.open.empty() || status == kCommandNotFound) {
      EXPECT_EQ(status, 0);
      return;
    }
    ASSERT_NE(status, 0) << "It passed, and so does not show its open bug: " << trial_.row.open;
    fmt::print("It failed as expected: {}\n", trial_.row.open);
  }

 private:
  const Trial& trial_;
};

/// What tests/schedule/schedule.cmake must know of a scenario.
std::string room_for(const std::string& test, const Scenario& row) {
  if (row.cores > 0) return fmt::format("list(APPEND scenarios {0})\nset(cores_of_{0} {1})\n", test, row.cores);
  return fmt::format("set(is_alone_{0} ON)\nset_tests_properties({0} PROPERTIES RUN_SERIAL ON COST -1 {1})\n", test,
                     row.cores == kAlone ? fmt::format("RESOURCE_GROUPS slices:{}", kQuartersOfSlice) : "");
}

void describe_to_ctest(const std::filesystem::path& folder) {
  std::vector<std::string> slices(std::max<std::size_t>(1, usable_cores().size() / kOwnCores));
  for (std::size_t i = 0; i < slices.size(); ++i)
    slices[i] = fmt::format(R"({{"id":"{}","slots":{}}})", i, kQuartersOfSlice);
  std::ofstream(folder / "slices.json") << fmt::format(
      R"({{"version":{{"major":1,"minor":0}},"local":[{{"slices":[{}]}}]}})", fmt::join(slices, ","));

  std::ofstream out(folder / "tests.cmake");
  for (const Trial& trial : trials()) {
    const std::string test = trial.suite + "." + trial.name;
    out << fmt::format(
               "add_test({0} [[{1}/tests/scenarios]] --gtest_filter={0})\n"
               "set_tests_properties({0} PROPERTIES LABELS [[scenario{2}{3}]] TIMEOUT 1230\n"
               "                     SKIP_REGULAR_EXPRESSION [=[\\[  SKIPPED \\]]=])\n",
               test, SENNIT_BUILD_DIR, trial.version.empty() ? "" : ";latest", trial.row.open.empty() ? "" : ";open")
        << room_for(test, trial.row);
  }
}

/// What comes before "tests/" in a file's name depends on how the compiler was called.
std::filesystem::path below_tests(std::string_view file) {
  const std::string_view tests = "tests/";
  const std::filesystem::path root = SENNIT_SOURCE_DIR "/tests";
  do {
    file.remove_prefix(file.find(tests) + tests.size());
  } while (!exists(root / file) && file.find(tests) != std::string_view::npos);
  return file;
}

std::string suffix(std::string words) {
  std::ranges::replace_if(words, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  return words.empty() ? words : "/" + words;
}

}  // namespace

Scenarios::Scenarios(std::initializer_list<Scenario> rows, const char* file) {
  const std::filesystem::path table = below_tests(file);
  const std::string topic = table.stem();
  const std::string suite = table.parent_path().parent_path() / topic.substr(0, topic.rfind("_test"));
  for (const Scenario& row : rows) {
    for (const std::string& version : row.versions) {
      for (const std::string& arguments : row.cases) {
        trials().push_back({row, table.parent_path(), (version.empty() ? "" : "latest/") + suite,
                            row.name + suffix(arguments) + suffix(version), arguments, version});
      }
    }
  }
}

}  // namespace sennit::test

int main(int argc, char** argv) {
  using namespace sennit::test;
  if (argc == 3 && argv[1] == std::string_view("--ctest")) return describe_to_ctest(argv[2]), 0;
  for (const Trial& trial : trials()) {
    testing::RegisterTest(trial.suite.c_str(), trial.name.c_str(), nullptr, nullptr, __FILE__, __LINE__,
                          [&trial]() -> testing::Test* { return new TrialTest(trial); });
  }
  return run_and_measure(argc, argv);
}
