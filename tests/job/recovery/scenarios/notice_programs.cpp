#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "scenario/program.hpp"
#include "sennit/sennit.hpp"

namespace {

using namespace sennit;
using namespace std::chrono_literals;

void tell(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

int number_in(const char* variable, int otherwise) {
  const char* const text = std::getenv(variable);
  return text != nullptr ? std::stoi(text) : otherwise;
}

void tell_first_wait() {
  static bool told = false;
  if (!std::exchange(told, true)) tell("looking for the job");
}

/// Gives this rank notice if its number is among the digits.
void give_notice_to(const Job& job, std::string_view digits) {
  if (digits.find(static_cast<char>('0' + job.rank())) != std::string_view::npos) Job::give_notice();
}

/// Restores a checkpoint in which each rank has saved its number, and checks every part.
void restore_numbers(Checkpoint& checkpoint, const std::string& title) {
  const Restored restored = checkpoint.restore();
  std::vector<int> parts = restored.inherited;
  if (restored && restored.part != Restored::kNoPart) parts.push_back(restored.part);
  for (const int part : parts) {
    const bool is_right = checkpoint.read<int>(part, "number")[0] == part;
    tell(title + " " + std::to_string(restored.version) + " has part " + (is_right ? "right" : "WRONG"));
  }
}

}  // namespace

// two_names RANKS blocking|overlapped [FOLDER FOLDER]: saves a mesh once and a step twice. Those ranks then leave.
SENNIT_PROGRAM(two_names) {
  Job job = Job::join({.survive = true});
  Checkpoint mesh(job, {.name = "mesh", .folder = argc > 3 ? argv[3] : "", .disk_every = 100});
  Checkpoint step(job, {.name = "step", .folder = argc > 4 ? argv[4] : ""});
  restore_numbers(mesh, "mesh");
  const int number = job.rank();
  const std::vector<int> alike(100'000, 7);
  const NamedBuffers state{{"alike", alike}, {"number", number}};
  const bool overlaps = std::string_view(argv[2]) == "overlapped";
  mesh.skip_alike();
  mesh.save(state);
  step.save(state);
  if (overlaps) step.begin_save(state);
  give_notice_to(job, argv[1]);
  job.should_resize();
  overlaps ? step.end_save() : step.save(state);
  job.resize();
  if (job.recover({.wait_for_replacements = 0s}).has_left) return tell("has left"), 0;
  restore_numbers(step, "step");
  restore_numbers(mesh, "mesh");
  job.finish();
  return 0;
}

// killed_before_resize: rank 1 has notice, and rank 0 is killed after the save that follows.
SENNIT_PROGRAM(killed_before_resize) {
  Job job = Job::join({.survive = true});
  Checkpoint checkpoint(job);
  if (const int number = job.rank(); job.epoch() == 0) {
    give_notice_to(job, "1");
    job.should_resize();
    try {
      checkpoint.save({{"number", number}});
      if (number == 0) std::raise(SIGKILL);
      job.resize();
    } catch (const PeerFailed&) {
      job.revoke();
    }
    job.recover();
  }
  restore_numbers(checkpoint, "step");
  job.finish();
  return 0;
}

// own_disks RANKS: restores from a folder for each rank. Those ranks then have notice, and all save and finish.
SENNIT_PROGRAM(own_disks) {
  Job job = Job::join({.survive = true});
  const int number = job.rank();
  Checkpoint checkpoint(job, {.folder = "disk-" + std::to_string(number)});
  restore_numbers(checkpoint, "step");
  give_notice_to(job, argv[1]);
  job.should_resize();
  checkpoint.save({{"number", number}});
  checkpoint.flush();
  job.finish();
  return 0;
}

// long_step: forks a worker, and computes until the file `go` exists. It then ends the worker, and leaves.
SENNIT_PROGRAM(long_step) {
  Job job = Job::join({.survive = true});
  const pid_t worker = fork();
  if (worker == 0) {
    while (true) pause();
  }
  tell("pid " + std::to_string(job.rank()) + " " + std::to_string(worker));
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(10ms);
  if (waitpid(worker, nullptr, WNOHANG) == 0 && kill(worker, SIGUSR1) == 0 && waitpid(worker, nullptr, 0) == worker)
    tell("the worker has lived until its rank ended it");
  if (!job.should_resize()) return 1;
  job.resize();
  if (job.recover().has_left) tell("has left");
  return 0;
}

// Each team saves STEPS steps of 20 ms, and flushes every FLUSH steps to FOLDER if that is set. TEAM is the teams'
// size. The process crashes at step CRASH_AT, and waits WAIT seconds for replacements. REDO=1 says that the teams redo
// lost work.
SENNIT_PROGRAM(saving_teams) try {
  const std::string slot = std::to_string(number_in("SENNIT_JOB_RANK", number_in("RANK", 0)));
  const char* const folder = std::getenv("FOLDER");
  const int steps = number_in("STEPS", 100'000), flush_every = number_in("FLUSH", 1);
  RecoveryOptions recovery;
  if (const int seconds = number_in("WAIT", -1); seconds >= 0)
    recovery.wait_for_replacements = std::chrono::seconds(seconds);
  JoinOptions joining{
      .survive = true, .team_size = number_in("TEAM", 0), .teams_redo_lost_work = number_in("REDO", 0) != 0};
  if (number_in("SENNIT_JOB_RESTARTS", 0) != 0) joining.on_wait = tell_first_wait;
  Job job = Job::join(joining);
  tell("pid " + slot + " " + std::to_string(getpid()));
  Checkpoint checkpoint(job, {.folder = folder != nullptr ? folder : "", .disk_every = flush_every});
  const auto report = [&](const std::string& news) {
    if (job.rank() == 0) tell("team " + std::to_string(job.team()) + " " + news);
  };
  do {
    try {
      int step = 0;
      const NamedBuffers state{{"step", step}};
      const Restored restored = checkpoint.restore(state);
      report("runs in epoch " + std::to_string(job.epoch()) + " from version " + std::to_string(restored.version));
      while (step < steps && !job.should_resize()) {
        if (step == number_in("CRASH_AT", -1)) std::raise(SIGKILL);
        std::this_thread::sleep_for(20ms);
        ++step;
        checkpoint.save(state);
        if (step % flush_every != 0) continue;
        if (folder != nullptr) checkpoint.flush();
        report("has saved " + std::to_string(step));
      }
      if (step == steps) {
        job.finish();
        report("has finished");
        return 0;
      }
      checkpoint.save(state);
      job.resize();
    } catch (const PeerFailed&) {
      continue;
    }
  } while (!job.recover(recovery).has_left);
  tell("has left with status " + std::to_string(Job::exit_status()));
  return 0;
} catch (const Error& error) {
  tell(std::string("error: ") + error.what());
  return 1;
}

// Grows to its largest size, and then finishes.
SENNIT_PROGRAM(finishes_when_full) {
  Job job = Job::join({.survive = true});
  for (;; job.recover()) {
    try {
      if (job.size() == std::stoi(std::getenv("SENNIT_JOB_SIZE"))) {
        job.finish();
        tell("finished");
        return 0;
      }
      while (!job.should_resize()) std::this_thread::sleep_for(10ms);
      job.resize();
    } catch (const PeerFailed&) {
      continue;
    }
  }
}

// Grows, shrinks and obeys notice until the file `end` exists. With an argument, it waits for no replacement.
SENNIT_PROGRAM(runs_until_end) try {
  const std::string slot = std::getenv("SENNIT_JOB_RANK");
  Job job = Job::join({.survive = true});
  tell("pid " + slot + " " + std::to_string(getpid()));
  do {
    try {
      while (!job.should_resize()) {
        if (job.world().all_reduce(int{std::filesystem::exists("end")}) != 0) {
          job.finish();
          return 0;
        }
        std::this_thread::sleep_for(20ms);
      }
      job.resize();
    } catch (const PeerFailed&) {
      continue;
    }
  } while (!job.recover(argc > 1 ? RecoveryOptions{.wait_for_replacements = 0s} : RecoveryOptions{}).has_left);
  return 0;
} catch (const Error& error) {
  tell(std::string("error: ") + error.what());
  return 1;
}
