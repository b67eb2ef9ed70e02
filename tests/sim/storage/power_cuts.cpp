#include "sim/storage/power_cuts.hpp"

#include <deque>
#include <numeric>

#include "sim/storage/model_disk.hpp"
#include "sim/storage/storing_rank.hpp"

namespace sennit::sim {
namespace {

using namespace checkpoint;

constexpr const char* kFolder = "/scratch/run/checkpoint";
constexpr unsigned kFaults = 10;

/// Unwinds a step whose process has died.
struct Killed {};

struct Actor {
  StoringRank rank;
  bool is_dead = false;
  bool is_paused = false;  ///< Whether it stands within a step, while others run.
};

struct SimulatedJob {
  std::vector<unsigned> machines;  ///< For each rank.
  std::uint32_t epoch = 0;
  std::vector<std::shared_ptr<Actor>> members{};
  bool lacks_machines = false;
  bool has_rival = false;  ///< Whether it has ever run beside another.
};

class PowerCuts {
 public:
  PowerCuts(std::uint64_t seed, std::FILE* trace) : random_(seed), trace_(trace) {
    for (ModelDisk& disk : disks_) disk.before_each = [this] { before_disk_call(); };
  }

  void run() {
    start_job();
    for (faults_left_ = kFaults; faults_left_ > 0 && !is_lost_;) {
      if (!step_any() || --countdown_ <= 0) strike();
    }
    if (is_lost_) return;
    kill_all();
    failing_ = 0;
    const DurabilityChecker::State before = checker_.promised();
    start_job(true);
    while (step_any()) continue;
    if (is_lost_) return;
    if (checker_.promised() == before) throw Violation("disk-stuck", "a job without faults has made nothing durable");
    for (ModelDisk& disk : disks_) {
      if (const std::vector<std::string> names = disk.list(kFolder); names.size() != 5)
        throw Violation("disk-litter",
                        "a disk is left with {} names, and not a claim, a roll, a token, a version and its mark",
                        names.size());
    }
  }

  RunResult result;

 private:
  void say(const std::string& line) {
    for (const char letter : line) result.trace_hash = mix(result.trace_hash + letter);
    if (trace_ != nullptr) fmt::print(trace_, "{}\n", line);
  }

  ModelDisk& disk_of(unsigned machine) { return disks_[machine % disks_.size()]; }

  std::shared_ptr<StoringProcess> new_process(unsigned machine, const SavedNames& told) {
    return std::shared_ptr<StoringProcess>(
        new StoringProcess{disk_of(machine), Store(test::newcomer(told), {}, 1), Folder(kFolder)});
  }

  /// A job has any number of ranks on each of its machines, in any order.
  void start_job(bool is_last = false) {
    auto job = std::make_shared<SimulatedJob>();
    job->machines.resize(machines_);
    std::iota(job->machines.begin(), job->machines.end(), 0);
    while (roams_ && !is_last && job->machines.size() > 1 && random_.chance(0.5))
      job->machines.erase(job->machines.begin() + static_cast<std::ptrdiff_t>(random_.below(job->machines.size())));
    const std::size_t machines = job->machines.size();
    job->lacks_machines = machines < machines_;
    for (std::uint64_t more = random_.below(4); more > 0; --more)
      job->machines.push_back(job->machines[random_.below(machines)]);
    for (std::size_t rank = job->machines.size(); rank > 1; --rank)
      std::swap(job->machines[rank - 1], job->machines[random_.below(rank)]);
    for (const auto& other : jobs_) other->has_rival = job->has_rival = true;
    std::vector<std::shared_ptr<StoringProcess>> processes;
    for (const unsigned machine : job->machines) processes.push_back(new_process(machine, SavedNames::none()));
    say(fmt::format("a job of {} ranks starts", processes.size()));
    begin_epoch(*jobs_.emplace_back(std::move(job)), processes, is_last);
  }

  void begin_epoch(SimulatedJob& job, const std::vector<std::shared_ptr<StoringProcess>>& processes, bool is_last) {
    // The machines' clocks need not agree.
    const std::shared_ptr<StoringEpoch> epoch(
        new StoringEpoch{checker_, result.marks, test::LooseStep(processes.size()),
                         1 + random_.below(1'000'000'000'000), 3, random_.chance(0.3)});
    // The user gives each word only where it is true.
    epoch->allowed = {.start_fresh = checker_.promised() == 0 && !job.lacks_machines,
                      .lack_disks = !damaged_.empty(),
                      .grow = 1,
                      .shrink = 1};
    epoch->on_refusal = [this, &job, number = job.epoch, is_last](const Error& error) {
      if (number == job.epoch) judge(job, error, is_last);  // Ranks that were written off are owed no success.
    };
    epoch->on_durable = [this] {
      say(fmt::format("state {} is durable", checker_.promised()));
      damaged_.clear();
    };
    std::vector<Address> addresses;
    for (const unsigned machine : job.machines) addresses.push_back(Address::ipv4(1 + machine, 1));
    job.members.clear();
    for (Rank rank = 0; rank < processes.size(); ++rank) {
      Seat seat(job.epoch, rank, Placement(addresses, copies_), processes.size());
      actors_.push_back(job.members.emplace_back(new Actor{StoringRank(epoch, processes[rank], std::move(seat))}));
    }
    countdown_ = static_cast<int>(random_.below(processes.size() * 150));
  }

  void judge(const SimulatedJob& job, const Error& error, bool is_last) {
    say(error.what());
    const bool is_loss = error.code() == Errc::data_lost;
    if (job.lacks_machines) return;  // It is owed no success, and must only never be given an older version.
    if (is_loss && damaged_.size() > std::min<std::size_t>(copies_, disks_.size() - 1)) {
      ++result.marks.disk_losses_reported;
      is_lost_ = true;
    } else if (error.code() == Errc::invalid_argument && job.has_rival) {
      ++result.marks.jobs_refused_the_folder;
    } else if (error.code() == Errc::system && !is_last && has_failed_) {
      ++result.marks.disk_calls_refused;
    } else if (!is_loss || is_last ||
               !(has_failed_ || (job.epoch != 0 && (job.has_rival || checker_.promised() == 0)))) {
      throw Violation("disk-lost", "nothing explains this: {}", error.what());
    }
  }

  bool step_any() {
    std::erase_if(actors_, [](const auto& actor) { return actor->is_dead; });
    const std::size_t first = random_.below(actors_.size());
    for (std::size_t offset = 0; offset < actors_.size(); ++offset) {
      const std::shared_ptr<Actor> actor = actors_[(first + offset) % actors_.size()];
      if (actor->is_paused) continue;
      Actor* const outer = std::exchange(running_, actor.get());
      bool has_moved = true;
      try {
        has_moved = actor->rank.step();
      } catch (const Killed&) {
        say("a process has died within a step");
      }
      running_ = outer;
      if (has_moved) return true;
    }
    return false;
  }

  void before_disk_call() {
    if (running_ == nullptr || faults_left_ == 0) return;
    Actor& actor = *running_;
    actor.is_paused = true;
    const bool strikes = --countdown_ <= 0;
    if (strikes) strike();
    if (!actor.is_dead && pauses_ < 3 && random_.chance(strikes ? 0.7 : 0.03)) {
      ++pauses_;
      for (std::uint64_t steps = random_.below(600); steps > 0 && !is_lost_ && step_any(); --steps) continue;
      --pauses_;
    }
    actor.is_paused = false;
    if (actor.is_dead) throw Killed();
    if (!random_.chance(failing_)) return;
    has_failed_ = true;
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
  }

  void strike() {
    if (faults_left_ == 0) return;
    --faults_left_;
    const double choice = random_.fraction();
    if (choice < 0.3) return replace_ranks(*jobs_[random_.below(jobs_.size())]);
    if (choice < 0.45) return start_job();
    kill_all();
    if (choice < 0.9) {
      say("the power fails");
      for (ModelDisk& disk : disks_) result.marks.unsynced_changes_lost += disk.cut_power(random_);
    }
    if (!roams_ && checker_.promised() != 0 && random_.chance(0.25)) damage();
    failing_ = random_.chance(0.15) ? 0.02 : 0;
    start_job();
  }

  void kill_all() {
    say("every process is killed");
    for (const auto& actor : actors_) actor->is_dead = true;
    jobs_.clear();
    has_failed_ = false;
  }

  /// A rank that is written off goes on as far as its collectives let it.
  void replace_ranks(SimulatedJob& job) {
    const double share = random_.fraction();
    std::vector<std::shared_ptr<StoringProcess>> processes;
    SavedNames told;
    for (const auto& member : job.members) {
      member->is_dead = !member->is_paused && !random_.chance(share);
      processes.push_back(member->is_dead ? member->rank.process() : nullptr);
      if (member->is_dead) told.intersect(processes.back()->store.ledger().saved());
    }
    job.has_rival |= !told.is_known;  // If all are written off, they are another job.
    for (Rank rank = 0; rank < processes.size(); ++rank) {
      if (processes[rank]) continue;
      processes[rank] = new_process(job.machines[rank], told);
      say(fmt::format("rank {} is written off", rank));
    }
    ++job.epoch;
    begin_epoch(job, processes, false);
  }

  void damage() {
    Actor* const outer = std::exchange(running_, nullptr);
    const std::size_t number = random_.below(disks_.size());
    damaged_.insert(number);
    // Nothing can tell a folder that has lost every trace from a new one.
    damaged_.size() < disks_.size() && random_.chance(0.4) ? disks_[number].wipe() : damage_a_file(disks_[number]);
    say(fmt::format("disk {} is damaged", number));
    disks_[number].cut_power(random_);
    running_ = outer;
  }

  void damage_a_file(ModelDisk& disk) {
    std::vector<Path> files;
    for (const std::string& version : disk.list(kFolder)) {
      for (const std::string& name : disk.list(Path(kFolder) / version))
        files.push_back(Path(kFolder) / version / name);
    }
    if (files.empty()) return;
    const Path file = files[random_.below(files.size())];
    ModelDisk::Data& bytes = disk.bytes(file);
    switch (bytes.empty() ? 0 : random_.below(5)) {
      case 0:
        return disk.remove(file), disk.sync(file.parent_path());
      case 1:
        return disk.remove(file.parent_path());
      case 2:
        return bytes.resize(random_.below(bytes.size()));
      case 3:
        bytes[random_.below(bytes.size())] ^= std::byte{1} << random_.below(8);
        return;
      default:
        // The file of that name from an earlier round, which may have the same version's number.
        std::swap(bytes, stale_[file.filename()]);
    }
  }

  Random random_;
  std::FILE* const trace_;
  const unsigned machines_ = 1 + random_.below(4);
  const int copies_ = static_cast<int>(random_.below(3));
  std::deque<ModelDisk> disks_ = std::deque<ModelDisk>(random_.chance(0.4) ? 1 : machines_);
  /// Whether jobs may lack machines. No disk is damaged then, so none may go on with too few.
  const bool roams_ = disks_.size() > 1 && random_.chance(0.4);
  DurabilityChecker checker_;

  std::vector<std::shared_ptr<SimulatedJob>> jobs_;
  std::vector<std::shared_ptr<Actor>> actors_;  ///< The jobs' members, and those that were written off.
  Actor* running_ = nullptr;
  int pauses_ = 0;  ///< How many actors are paused.

  unsigned faults_left_ = 0;
  int countdown_ = 0;              ///< The steps and disk calls until the next fault.
  double failing_ = 0;             ///< The chance that a disk call fails.
  bool has_failed_ = false;        ///< Whether one has, since all processes were last killed.
  std::set<std::size_t> damaged_;  ///< The disks that were damaged since a version was last called durable.
  std::map<std::string, ModelDisk::Data> stale_;
  bool is_lost_ = false;  ///< Whether a loss was rightly reported, which ends the run.
};

}  // namespace

RunResult run_power_cuts(std::uint64_t seed, const RunOptions& options) {
  PowerCuts run(seed, options.trace);
  try {
    run.run();
  } catch (const Violation& violation) {
    run.result.checker = violation.checker();
    run.result.violation = violation.what();
  }
  return run.result;
}

}  // namespace sennit::sim
