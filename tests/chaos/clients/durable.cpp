// durable COPIES NUMBER FOLDER EVERY: a rank of the job with that number, among several in a row that keep one
// checkpoint on disk. It logs each version that it is told is durable. It ends when $FOLDER/stop exists.
#include "saves.hpp"

/// Asks what is durable, by a flush or without waiting.
void ask(sennit::Checkpoint& checkpoint, u64 stamp, u64 version) {
  const bool flushes = word(stamp, 1) % 23 == 0;
  try {
    const u64 durable = flushes ? checkpoint.flush() : checkpoint.durable();
    note("durable", "'stamp':%lu,'version':%lu,'latest':%lu,'flushes':%d", stamp, durable, version, flushes);
  } catch (const sennit::Error& error) {
    if (error.code() != sennit::Errc::system) throw;
    note("unwritten", "'stamp':%lu,'flushes':%d", stamp, flushes);
  }
}

void work(sennit::Job& job, sennit::Checkpoint& checkpoint, u64 number) {
  for (u64 stamp = number << 40 | u64(job.epoch()) << 24 | 1;; ++stamp) {
    Part part = new_part(checkpoint, stamp, job.rank());
    checkpoint.begin_save(part.buffers());
    std::ranges::fill(part.data, 0xbad), std::ranges::fill(part.common, 0xbad);
    call(job.world(), job.epoch(), stamp);
    const u64 version = checkpoint.end_save();
    note_saved(checkpoint, stamp, version);
    ask(checkpoint, stamp, version);
    if (job.world().all_reduce(int(is_told_to_stop()))) return job.finish();
    usleep(word(stamp, 2) % 20'000);
  }
}

int main(int, char** argv) try {
  note("started", "'copies':%s", argv[1]);
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job, {.copies = std::stoi(argv[1]),
                                      .folder = argv[3],
                                      .disk_every = std::stoi(argv[4]),
                                      .may_grow = true,
                                      .may_shrink = true});
  for (std::string change = "null";;) {
    note_entry(job, change);
    try {
      restore(checkpoint);
      work(job, checkpoint, std::stoul(argv[2]));
      return note("finished"), 0;
    } catch (const sennit::PeerFailed& failure) {
      note_error(failure);
      change = change_of(job.recover());
    }
  }
} catch (const sennit::Error& error) {
  return note_error(error), note("gave_up"), 1;
}
