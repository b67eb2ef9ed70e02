// One rank of a job that keeps a checkpoint. Every version of every part has its own size and contents, which each
// restore checks. The arguments are a script for each epoch, such as "save,kill=1" "restore": see `Rank::run`. A rank
// prints "ok RANK of SIZE" at the end of a script, once all have got there. The last script serves all later epochs.
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sennit/sennit.hpp>
#include <sstream>
#include <thread>
#include <utility>

#include "rank_support.hpp"

using namespace sennit;
using namespace sennit::test;
using namespace std::chrono_literals;

namespace {

template <class Call>
Errc error_of(Call call) try {
  call();
  return Errc::ok;
} catch (const PeerFailed&) {
  throw;
} catch (const Error& error) {
  fmt::print(stderr, "{}: {}\n", name(error.code()), error.what());
  return error.code();
}

/// A version's number is used again if its save failed. The epoch tells the attempts apart.
struct Stamp {
  std::uint64_t version = 0, epoch = 0;
};

std::vector<std::uint64_t> field_of(Stamp stamp, int part) {
  const std::uint64_t seed = (stamp.version * 1009 + stamp.epoch) * 1013 + part;
  std::vector<std::uint64_t> field(seed % 7 * 100'003);
  for (std::size_t i = 0; i < field.size(); ++i) field[i] = seed * (2 * i + 1);
  return field;
}

Settings settings_for_machine() {
  Settings settings = Settings::from_environment();
  if (const char* list = std::getenv("MACHINES"))
    settings.interface = fmt::format("127.0.0.{}", 1 + list[number_in("SENNIT_JOB_RANK", 0)] - '0');
  return settings;
}

class Rank {
 public:
  /// "WORD=13" is for ranks 1 and 3 only.
  void run(const std::string& script) {
    std::istringstream words(script);
    for (std::string word; std::getline(words, word, ',');) {
      const std::size_t sign = word.find('=');
      if (sign == std::string::npos || word.find(char('0' + job.rank()), sign) != std::string::npos)
        act(word.substr(0, sign));
    }
    job.finish();
  }

  Job job = Job::join({.settings = settings_for_machine(), .survive = true});
  bool shrinks_next = false;  ///< Whether the next recovery takes no replacements.

 private:
  void act(const std::string& word) {
    if (word == "begin" || word == "save") begin_save();
    if (word == "end" || word == "save") end_save();
    if (word == "restore") restore();
    if (word == "lost") require(error_of([&] { restore(); }) == Errc::data_lost, "the loss went unnoticed");
    if (word == "refused") require(error_of([&] { end_save(); }) == Errc::canceled, "the save did not fail");
    if (word == "abandoned") require(checkpoint_->end_save() == 0, "a save outlived its epoch");
    if (word == "anew") stamp_.version = 1;  // A replacement has not learned the number of a version that is lost.
    if (word == "barrier") job.barrier();
    if (word == "kill") std::raise(SIGKILL);
    if (word == "quit") ::_exit(0);  // The launcher does not restart it.
    if (word == "shrink") shrinks_next = true;
    if (word == "abort") checkpoint_->abort();
    if (word == "pause") pause_for(6s);
    if (word == "revoke") job.revoke();
    if (word == "close") checkpoint_.reset();
    if (word == "corrupt") const_cast<std::byte&>(checkpoint_->read(part_, "stamp")[0]) ^= std::byte{1};
    if (word == "fork") fork_and_call();
    if (word == "mistakes") make_mistakes();
    if (word == "loop") save_until_told();
  }

  void begin_save() {
    stamp_ = {stamp_.version + 1, job.epoch()};
    field_ = field_of(stamp_, job.rank());
    checkpoint_->begin_save(buffers_);
    std::ranges::fill(field_, 0);
  }

  void end_save() {
    require(checkpoint_->end_save() == stamp_.version, "the version's number");
    saved_ = stamp_.version;
    fmt::print(stderr, "saved {}\n", saved_);
  }

  void restore() {
    const Restored restored = checkpoint_->restore(buffers_);
    if (!restored) stamp_ = {};
    require(restored.version >= saved_ && restored.version == stamp_.version, "the version");
    part_ = restored.part;
    require(!restored || field_ == field_of(stamp_, part_), "the data");
    require(restored.parts != job.size() || part_ == job.rank(), "the part");
    require(!restored || stamp_.epoch != 0 || part_ == number_in("SENNIT_JOB_RANK", 0), "another rank's part");
    std::vector<int> readers(restored.parts);
    if (restored) readers[part_] = 1;
    for (const int part : restored.inherited) {
      require(std::ranges::equal(checkpoint_->read<std::uint64_t>(part, "field"), field_of(stamp_, part)),
              "an heir's data");
      ++readers[part];
    }
    job.world().all_reduce(readers, readers);
    require(std::ranges::count(readers, 1) == restored.parts, "every part has one reader");
    require(job.world().all_reduce(stamp_.epoch, ReduceOp::max) == stamp_.epoch, "a mixture of two saves");
    fmt::print(stderr, "restored {} in epoch {}\n", restored.version, job.epoch());
  }

  /// Until the file STOP exists.
  void save_until_told() {
    while (job.world().all_reduce(::access(std::getenv("STOP"), F_OK), ReduceOp::max) != 0) {
      act("save");
      std::this_thread::sleep_for(5ms);
    }
  }

  /// As when a machine is suspended: none of the library's threads runs.
  static void pause_for(std::chrono::seconds length) {
    const pid_t self = ::getpid(), waker = ::fork();
    if (waker == 0) {
      std::this_thread::sleep_for(length);
      ::_exit(::kill(self, SIGCONT));
    }
    std::raise(SIGSTOP);
    ::waitpid(waker, nullptr, 0);
  }

  void fork_and_call() {
    const pid_t child = ::fork();
    if (child == 0) {
      const bool refused =
          error_of([&] { checkpoint_->end_save(); }) == Errc::closed && error_of([&] { restore(); }) == Errc::closed;
      checkpoint_.reset();
      ::_exit(refused ? 0 : 1);
    }
    int status = 1;
    require(::waitpid(child, &status, 0) == child && status == 0, "the child was not refused");
  }

  /// Rank 1 makes each, and every rank must be told.
  void make_mistakes() {
    const bool errs = job.rank() == 1;
    const auto refused = [](auto call) { require(error_of(call) == Errc::invalid_argument, "a mistake passed"); };
    Stamp untouched;
    char small = 0;
    refused(
        [&] { (void)checkpoint_->restore({errs ? NamedBuffer("stamp", small) : NamedBuffer("stamp", untouched)}); });
    refused([&] { (void)checkpoint_->restore({{errs ? "other" : "stamp", untouched}}); });
    require(untouched.version == 0, "a restore that failed changed a buffer");
    refused([&] { checkpoint_->save({{"stamp", stamp_}, {errs ? "stamp" : "other", stamp_}}); });
    refused([&] { errs ? void(checkpoint_->save({})) : void(checkpoint_->restore()); });
    refused([&] { Checkpoint(job, {.copies = errs ? 2 : 1, .name = "other"}).save({}); });
    refused([&] { checkpoint_->read(job.rank(), "stamp"); });
  }

  std::optional<Checkpoint> checkpoint_{std::in_place, job,
                                        CheckpointOptions{.copies = number_in("COPIES", 1), .may_shrink = true}};
  Stamp stamp_;
  std::vector<std::uint64_t> field_;
  const NamedBuffers buffers_{{"stamp", stamp_}, {"field", field_}};
  std::uint64_t saved_ = 0;  ///< The last version whose save returned here.
  int part_ = 0;
};

}  // namespace

int main(int count, char** scripts) try {
  Rank rank;
  const int wait_seconds = number_in("WAIT_SECONDS", -1);
  while (true) {
    try {
      rank.run(scripts[std::min<int>(rank.job.epoch() + 1, count - 1)]);
      break;
    } catch (const PeerFailed&) {
      const bool shrinks = std::exchange(rank.shrinks_next, false);
      rank.job.recover({.wait_for_replacements = timeout_from_seconds(shrinks ? 0 : wait_seconds)});
    }
  }
  fmt::print("ok {} of {}\n", rank.job.rank(), rank.job.size());
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
