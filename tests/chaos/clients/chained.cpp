// chained COPIES TEAM_SIZE SECONDS EVERY VISITS FOLDER: a rank of one job in a chain, which keeps two checkpoints on
// the machines' own disks. It restores nothing until $FOLDER/go exists, and finishes when $FOLDER/stop does. "main" is
// saved in each step. "side" is open only for a visit, in one step of VISITS and before the job finishes. A team's
// history is its *line*, which has the number of the team that began it. A stamp is the time of a save in ns.
#include <map>

#include "saves.hpp"

/// A checkpoint that logs all that it is given, promises and gives back.
class Logged {
 public:
  Logged(sennit::Job& job, const sennit::CheckpointOptions& options)
      : job_(job), name_(options.name), checkpoint_(job, options) {}

  /// Returns the line of what was restored, or else the one given.
  int restore(int line) {
    began = now();
    Words own;
    const sennit::Restored restored = checkpoint_.restore({{"data", own}});
    std::string parts;
    long stamp = restored ? -1 : 0;  // A rank that has no part cannot know it.
    const auto add = [&](int number, std::span<const u64> part) {
      parts += (parts.empty() ? "[" : ",[") + std::to_string(number) + "," + std::to_string(digest(part)) + "]";
      stamp = long(part[0]), line = int(part[1]);
    };
    if (!own.empty()) add(restored.part, own);
    for (const int part : restored.inherited) add(part, checkpoint_.read<u64>(part, "data"));
    note("restored", "'name':'%s','line':%d,'stamp':%ld,'count':%d,'parts':[%s],'from_disk':%d,'began':%lu,'visit':%lu",
         name_.c_str(), line, stamp, restored.parts, parts.c_str(), restored.from_disk, began, visit);
    stamps_ = {{restored.version, job_.world().all_reduce(stamp, sennit::ReduceOp::max)}};
    return line_ = job_.world().all_reduce(stamp < 0 ? -1 : line, sennit::ReduceOp::max);
  }

  void save(u64 stamp) {
    began = now();
    Words part(2 + word(stamp, job_.rank()) % (stamp % 7 ? 1000 : 20'000));
    fill(part.data(), 8 * part.size(), stamp + job_.rank());
    part[0] = stamp, part[1] = line_;
    note("saves", "%s,'part':%d,'size':%d,'digest':%lu", about(stamp).c_str(), job_.rank(), job_.size(), digest(part));
    stamps_[checkpoint_.save({{"data", part}})] = stamp;
    note("saved", "%s", about(stamp).c_str());
  }

  /// Returns false if a write has failed.
  bool ask(bool flushes) {
    began = now();
    try {
      const u64 stamp = stamps_[flushes ? checkpoint_.flush() : checkpoint_.durable()];
      return note("durable", "%s", about(stamp).c_str()), true;
    } catch (const sennit::Error& error) {
      if (error.code() != sennit::Errc::system) throw;
      return note_error(error), note("unwritten", "'began':%lu", began), false;
    }
  }

  static inline u64 began = 0;  ///< When this process last called a checkpoint.
  static inline u64 visit = 0;  ///< Tells a restore from all others, and is the same on all its ranks.

 private:
  std::string about(u64 stamp) const {
    return "'name':'" + name_ + "','line':" + std::to_string(line_) + ",'stamp':" + std::to_string(stamp);
  }

  sennit::Job& job_;
  std::string name_;
  sennit::Checkpoint checkpoint_;
  int line_ = 0;
  std::map<u64, u64> stamps_;  ///< By version, since the last restore.
};

bool all_see(sennit::Job& job, const char* file) {
  const bool exists = access((std::string(getenv("FOLDER")) + "/" + file).c_str(), F_OK) == 0;
  return job.world().all_reduce(int(exists), sennit::ReduceOp::min);
}

/// Returns whether the work is done. If not, the job is being resized.
bool work(sennit::Job& job, Logged& state, sennit::CheckpointOptions options, u64 visits) try {
  options.name = "side";
  options.may_start_fresh = true;  // Any job may be the first to save it.
  for (std::optional<int> line;; usleep(100'000)) {
    const u64 stamp = Logged::visit = job.world().all_reduce(now(), sennit::ReduceOp::max);
    const bool resizes = job.should_resize(), stops = all_see(job, "stop");
    if (!line && all_see(job, "go")) line = state.restore(job.team());
    if (line) {
      state.save(stamp);
      bool is_written = state.ask(stops || word(stamp, 1) % 11 == 0);
      if (stops || (visits && word(stamp, 2) % visits == 0)) {
        Logged side(job, options);
        side.restore(*line), side.save(stamp);
        is_written &= side.ask(true);
        job.world().barrier();
      }
      if (stops && is_written) return note("finishes", "'line':%d", *line), true;
      if (stops) note("cannot_finish");
    }
    note("stepped", "'team':%d", job.team());
    if (resizes) return job.resize(), false;
  }
} catch (const sennit::PeerFailed&) {
  throw;
} catch (const sennit::Error& error) {
  note_error(error), note("refused", "'began':%lu", Logged::began);
  throw;
}

/// Returns the last event of the log.
const char* live(char** argv) {
  sennit::Job job =
      sennit::Job::join({.timeout = std::chrono::seconds(60), .survive = true, .team_size = std::stoi(argv[2])});
  const sennit::CheckpointOptions options{
      .copies = std::stoi(argv[1]), .name = "main", .folder = argv[6], .disk_every = std::stoi(argv[4])};
  Logged state(job, options);
  while (true) {
    note("entered", "'epoch':%u,'rank':%d,'size':%d,'team':%d", job.epoch(), job.rank(), job.size(), job.team());
    try {
      if (work(job, state, options, std::stoul(argv[5]))) return job.finish(), "finished";
    } catch (const sennit::PeerFailed& failure) {
      note_error(failure);
    }
    if (job.recover({.wait_for_replacements = sennit::timeout_from_seconds(std::stod(argv[3]))}).has_left)
      return "left";
  }
}

int main(int, char** argv) try {
  note("started");
  note(live(argv));
} catch (const sennit::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return note_error(error), note("gave_up"), 1;
}
