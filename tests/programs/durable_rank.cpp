// A rank that keeps a checkpoint on disk: durable_rank FOLDER SCRIPT..., with one script for each epoch. A "@" in the
// folder stands for the rank's digit in $MACHINES. Each version holds its own number, and bytes that follow from that.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <sennit/checkpoint.hpp>
#include <sstream>
#include <thread>
#include <utility>

namespace {

using namespace sennit;

int number_in(const char* variable, int otherwise) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::stoi(text) : otherwise;
}

char machine() {
  const char* list = std::getenv("MACHINES");
  return list != nullptr ? list[number_in("SENNIT_JOB_RANK", 0)] : '0';
}

Job join() {
  JoinOptions options{.survive = number_in("SURVIVE", 0) != 0};
  options.settings.interface = fmt::format("127.0.0.{}", 1 + machine() - '0');
  return Job::join(options);
}

std::vector<std::uint64_t> data_of(std::uint64_t step, int part) {
  std::vector<std::uint64_t> data(number_in("WORDS", 100) + part);
  std::iota(data.begin(), data.end(), step << 40 | static_cast<std::uint64_t>(part) << 32);
  return data;
}

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

class Rank {
 public:
  explicit Rank(const std::string& folder)
      : checkpoint_(
            job, {.folder = folder, .disk_every = number_in("DISK_EVERY", 1), .may_grow = true, .may_shrink = true}) {}

  /// "WORD=13" is for ranks 1 and 3 only. An error other than a peer's failure is printed, and the script goes on.
  void run(const std::string& script) {
    std::istringstream words(script);
    for (std::string word; std::getline(words, word, ',');) {
      const std::size_t sign = word.find('=');
      if (sign != std::string::npos && word.find(static_cast<char>('0' + job.rank()), sign) == std::string::npos)
        continue;
      try {
        act(word.substr(0, sign));
      } catch (const PeerFailed&) {
        throw;
      } catch (const Error& error) {
        say(fmt::format("{} has failed with {}: {}", word, name(error.code()), error.what()));
      }
    }
  }

  Job job = join();

 private:
  void act(const std::string& word) {
    if (word == "restore") return restore();
    if (word == "save") return save();
    if (word == "flush") return say(fmt::format("durable {}", checkpoint_.flush()));
    if (word == "ask") return say(fmt::format("durable {}", checkpoint_.durable()));
    if (word == "alike") return checkpoint_.skip_alike();
    if (word == "barrier") return job.barrier();
    if (word == "kill") return void(std::raise(SIGKILL));
    if (word == "poll") {
      while (checkpoint_.durable() != step_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      return act("ask");
    }
    if (word.starts_with('!')) {
      if (job.rank() == 0 && std::system(word.c_str() + 1) != 0) say("wrong: a command has failed");
      return job.barrier();
    }
    say(fmt::format("process {}", ::getpid()));
    for (std::uint64_t told = 0; word == "loop"; save()) {
      if (const std::uint64_t durable = checkpoint_.durable(); durable != std::exchange(told, durable))
        say(fmt::format("durable {}", durable));
    }
  }

  void save() {
    const std::uint64_t next = step_ + 1;
    const std::vector<std::uint64_t> data = data_of(next, job.rank());
    if (checkpoint_.save({{"step", next}, {"data", data}}) != next) say("wrong version");
    step_ = next;
  }

  void restore() {
    std::vector<std::uint64_t> data;
    const Restored restored = checkpoint_.restore({{"step", step_}, {"data", data}});
    if (restored && restored.part != Restored::kNoPart &&
        (step_ != restored.version || data != data_of(step_, restored.part)))
      say("wrong data");
    step_ = restored.version;
    for (const int part : restored.inherited) {
      const bool is_right = std::ranges::equal(checkpoint_.read<std::uint64_t>(part, "data"), data_of(step_, part));
      say(is_right ? fmt::format("inherited {}", part) : "wrong inheritance");
    }
    say(fmt::format("restored {} from {} as part {}", step_, restored.from_disk ? "disk" : "memory", restored.part));
  }

  Checkpoint checkpoint_;
  std::uint64_t step_ = 0;
};

}  // namespace

int main(int count, char** arguments) {
  std::string folder = arguments[1];
  std::ranges::replace(folder, '@', machine());
  Rank rank(folder);
  while (true) {
    try {
      rank.run(arguments[std::min<int>(2 + static_cast<int>(rank.job.epoch()), count - 1)]);
      if (number_in("SURVIVE", 0) != 0) rank.job.finish();
      say(fmt::format("ok {} of {}", rank.job.rank(), rank.job.size()));
      return 0;
    } catch (const PeerFailed&) {
      if (number_in("SURVIVE", 0) == 0) throw;
      rank.job.recover({.wait_for_replacements = number_in("SHRINK", 0) != 0 ? Duration::zero() : kForever});
    }
  }
}
