// elastic COPIES SECONDS TEAM_SIZE: a rank of a job that takes spares, lets ranks leave on notice, and grows to the
// size in $FOLDER/size. With a TEAM_SIZE other than 0 the job has teams, and the rank also works for farm.hpp.
#include <fstream>

#include "farm.hpp"
#include "saves.hpp"

int wanted_size() {
  int size = 0;
  std::ifstream(std::string(getenv("FOLDER")) + "/size") >> size;
  return size;
}

/// Returns whether the job has finished. If not, it is being resized.
bool work(sennit::Job& job, sennit::Checkpoint& checkpoint, int team_size) {
  static const u64 identity = now();
  note("met", "'members':%lu", digest(job.all_gather(identity)));
  const u64 first = u64(job.team()) << 40 | u64(job.epoch()) << 24 | 1;
  for (u64 stamp = first;; ++stamp) {
    // Each message is received a step late, so that every epoch ends with one on its way.
    job.endpoint().inject(sennit::Peer((job.rank() + 1) % job.size()), 1, sennit::bytes_of(stamp)).check();
    if (u64 got = 0; stamp > first) {
      job.endpoint().async_receive(sennit::kAnyPeer, 1, sennit::bytes_of(got)).wait().check();
      note("received", "'got':%lu,'wanted':%lu", got, stamp - 1);
    }
    call(job.world(), job.epoch(), stamp);
    const int size = team_size ? team_size : job.world().all_reduce(job.rank() == 0 ? wanted_size() : 0);
    const bool resizes = job.should_resize(size);
    note("asked", "'stamp':%lu,'resizes':%d,'leaving':%s", stamp, resizes, listed(job.leaving()).c_str());
    Part part = new_part(checkpoint, stamp, job.rank());
    note_saved(checkpoint, stamp, checkpoint.save(part.buffers()));
    if (job.world().all_reduce(int(is_told_to_stop()))) return job.finish(), true;
    if (resizes) return note("resizes", "'most':%d", size), job.resize(size), false;
    usleep(20'000);
  }
}

/// Returns the last event of the log.
const char* live(char** argv) {
  const int team_size = std::stoi(argv[3]);
  sennit::Job job = sennit::Job::join({.survive = true, .team_size = team_size, .teams_redo_lost_work = true});
  note("joined", "'team':%d", job.team());
  sennit::Checkpoint checkpoint(job, {.copies = std::stoi(argv[1]), .may_grow = true, .may_shrink = true});
  std::optional<Farm> farm;
  if (team_size) farm.emplace(job);
  for (std::string change = "null";;) {
    note_entry(job, change);
    try {
      restore(checkpoint);
      if (work(job, checkpoint, team_size)) return "finished";
    } catch (const sennit::PeerFailed& failure) {
      note_error(failure);
    }
    const auto recovery = job.recover({.wait_for_replacements = sennit::timeout_from_seconds(std::stod(argv[2]))});
    if (recovery.has_left) return "left";
    change = change_of(recovery);
  }
}

int main(int, char** argv) try {
  note("started", "'copies':%s", argv[1]);
  note(live(argv));
} catch (const sennit::Error& error) {
  return note_error(error), note("gave_up"), 1;
}
