// A rank of a job that grows, shrinks and may have teams. It works until the file STOP exists, and checks that the
// items which its team began with are all there after every recovery. WANTED is the size that it asks for.
#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <numeric>
#include <thread>

#include "sennit/sennit.hpp"

namespace {

using namespace sennit;
using namespace std::chrono_literals;

constexpr int kItems = 60, kStepsBetweenSaves = 1000;
constexpr RegionKey kVisitsKey{7};

int number_in(const char* name, int otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoi(text) : otherwise;
}

class Worker {
 public:
  void run() {
    while (!work()) {
      const Recovery recovery = job_.recover({.wait_for_replacements = patience_});
      if (recovery.has_left) return say(fmt::format("left at step {}", step_));
      say(fmt::format("lost {} new {}", recovery.lost, recovery.replacements));
    }
    say(fmt::format("finished in epoch {}, visited {}", job_.epoch(), std::atomic_ref(visits_) != 0));
  }

 private:
  void say(const std::string& text) {
    fmt::print("team {} rank {} of {}: {}\n", job_.team(), job_.rank(), job_.size(), text);
    std::fflush(stdout);
  }

  /// Returns whether the job has finished.
  bool work() try {
    restore();
    while (job_.world().all_reduce(int{std::filesystem::exists(std::getenv("STOP"))}, ReduceOp::max) == 0) {
      std::this_thread::sleep_for(2ms);
      if (has_teams_) visit_other_teams();
      const bool resizes = job_.should_resize(wanted_);
      if (++step_ % kStepsBetweenSaves == 0 || resizes) checkpoint_.save(state_);
      if (!resizes) continue;
      job_.resize(wanted_);
      return false;
    }
    job_.finish();
    return true;
  } catch (const PeerFailed&) {
    say("failure");
    return false;
  }

  void restore() {
    const int reached = step_;
    const Restored restored = checkpoint_.restore(state_);
    for (const int part : restored.inherited)
      std::ranges::copy(checkpoint_.read<int>(part, "items"), std::back_inserter(items_));
    if (!restored) items_.clear();
    for (int item = job_.rank(); !restored && item < kItems; item += job_.size()) items_.push_back(item);
    step_ = job_.world().all_reduce(step_, ReduceOp::max);
    if (restored.from_disk) say(fmt::format("from disk at step {}", step_));
    if (step_ < reached) say("repeats steps");
    std::vector<int> counts(kItems);
    for (const int item : items_) ++counts[item];
    job_.world().all_reduce(counts, counts, ReduceOp::sum);
    if (counts != std::vector(kItems, 1)) throw std::runtime_error("WRONG items");
    checkpoint_.save(state_);
    say(fmt::format("epoch {} part {} slot {} pid {}", job_.epoch(), restored.part, number_in("SENNIT_JOB_RANK", -1),
                    getpid()));
  }

  void visit_other_teams() {
    while (const std::optional<Team> event = job_.next_team_event()) {
      say(fmt::format("event: team {} epoch {} running {} size {}", event->number, event->epoch, event->is_running,
                      event->peers.size()));
    }
    while (job_.wide_queue().next(0s)) continue;
    const std::uint64_t one = 1;
    for (const Team& team : job_.teams()) {
      if (team.number == job_.team()) continue;
      for (const Peer peer : team.peers)
        std::ignore = job_.wide_endpoint().atomic(peer, {kVisitsKey}, {.operand = &one});
    }
  }

  const bool has_teams_ = number_in("TEAM_SIZE", 0) != 0;
  const std::optional<int> wanted_ = std::getenv("WANTED") ? std::optional(number_in("WANTED", 0)) : std::nullopt;
  const std::chrono::seconds wait_{number_in("WAIT_SECONDS", 0)};
  const Duration patience_ = wait_ < 0s ? kForever : wait_;
  Job job_ = Job::join(
      {.survive = true, .team_size = number_in("TEAM_SIZE", 0), .teams_redo_lost_work = number_in("REDO", 0) != 0});
  std::uint64_t visits_ = 0;
  MemoryRegion region_{job_.domain(), bytes_of(visits_), {.key = kVisitsKey}};
  Checkpoint checkpoint_{job_,
                         {.folder = std::getenv("FOLDER") ? std::getenv("FOLDER") : "",
                          .disk_every = 1000,
                          .may_grow = true,
                          .may_shrink = true}};
  int step_ = 0;
  std::vector<int> items_;
  const NamedBuffers state_{{"step", step_}, {"items", items_}};
};

}  // namespace

int main() try { Worker().run(); } catch (const std::exception& error) {
  fmt::print("error: {}\n", error.what());
  return 1;
}
