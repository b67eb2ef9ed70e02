#include "chaos/idle/idle_trial.hpp"

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "chaos/idle/idle_worker.hpp"
#include "support/netlab.hpp"

namespace sennit::chaos {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kRanks = 6;
constexpr auto kCut = 11s, kSinceHealing = 3s, kTimeout = 30s;

struct Options {
  std::uint64_t seed = 1;
  int restarts = 8;
  bool is_worker = false;
  std::string worker, launcher = fs::read_symlink("/proc/self/exe");
};

class IdleTrial {
 public:
  explicit IdleTrial(const Options& options) : lab_(2, "wire") {
    fs::create_directories(folder_);
    const std::string key = fmt::format("SENNIT_KEY={:x}{:x}", std::random_device()(), std::random_device()());
    const std::string restarts = std::to_string(options.restarts);
    for (const int host : {0, 1}) {
      std::vector<std::string> command{"env",
                                       key,
                                       "SENNIT_INTERFACE=eth0",
                                       options.launcher,
                                       "run",
                                       "--name=idle",
                                       "-n",
                                       std::to_string(kRanks),
                                       "--nodes",
                                       "2",
                                       "--node-rank",
                                       std::to_string(host),
                                       "--root",
                                       test::Netlab::ip_of(0) + ":7000",
                                       "--restart",
                                       restarts,
                                       "--"};
      if (options.worker.empty()) command.insert(command.end(), {options.launcher, "chaos", "idle", "--as-worker"});
      if (!options.worker.empty()) command.push_back(options.worker);
      command.insert(command.end(), {"--seed", std::to_string(options.seed), "--restarts", restarts});
      launchers_.push_back(lab_.start(host, folder_, command));
    }
  }
  IdleTrial(const IdleTrial&) = delete;
  ~IdleTrial() {
    for (const pid_t launcher : launchers_) kill(launcher, SIGKILL), waitpid(launcher, nullptr, 0);
    std::error_code ignored;
    fs::remove_all(folder_, ignored);
  }

  bool run() {
    if (await([this] { return fs::exists(folder_ / kReadyForCutFile); })) {
      lab_.on_switch("nft add rule bridge lab cut drop");
      std::ofstream(folder_ / kCutFile).close();
      std::this_thread::sleep_for(kCut);
      lab_.on_switch("nft flush chain bridge lab cut");
      std::this_thread::sleep_for(kSinceHealing);
      std::ofstream(folder_ / kLongHealedFile).close();
      await([this] { return lines_with("finished").size() == kRanks; });
    }
    std::vector<std::string> violations = lines_with("VIOLATION");
    if (lines_with("finished").size() != kRanks)
      violations.emplace_back("VIOLATION of progress: the job did not finish");
    for (const std::string& line : lines_with("")) {
      if (!violations.empty()) fmt::print("  {}\n", line);
    }
    for (const std::string& line : violations) fmt::print("{}\n", line);
    fmt::print("{} restarts and a partition, {} violations\n", lines_with("sennit run: rank").size(),
               violations.size());
    return violations.empty();
  }

 private:
  /// Gives up when the workers have said nothing for a while.
  template <class Condition>
  bool await(Condition condition) const {
    std::size_t lines = 0;
    for (auto deadline = std::chrono::steady_clock::now() + kTimeout; !condition(); std::this_thread::sleep_for(20ms)) {
      const auto now = std::chrono::steady_clock::now();
      if (const std::size_t count = lines_with("").size(); std::exchange(lines, count) != count)
        deadline = now + kTimeout;
      if (now > deadline) return false;
    }
    return true;
  }

  std::vector<std::string> lines_with(std::string_view start) const {
    std::vector<std::string> found;
    std::ifstream log(folder_ / "workers.log");
    for (std::string line; std::getline(log, line);) {
      if (line.starts_with(start)) found.push_back(line);
    }
    return found;
  }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("sennit-chaos-idle-{}", getpid());
  test::Netlab lab_;
  std::vector<pid_t> launchers_;
};

}  // namespace

void define_idle_trial(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("--seed", options->seed, "Decides which ranks restart, and when");
  command.add_option("--restarts", options->restarts)->check(CLI::Range(0, 1000));
  command.add_option("--worker", options->worker, "Another program as each rank, such as one built on another version");
  command.add_option("--launcher", options->launcher, "The `sennit` of that version");
  command.add_flag("--as-worker", options->is_worker)->group("");
  command.callback([options] {
    if (options->is_worker) return run_idle_worker(options->seed, options->restarts);
    if (!IdleTrial(*options).run()) throw CLI::RuntimeError(1);
  });
}

}  // namespace sennit::chaos
