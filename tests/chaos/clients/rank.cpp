// rank COPIES SECONDS: a rank of a surviving job, which waits that long for replacements. Each step has a message, two
// or three collectives and a save. It ends when $FOLDER/stop exists.
// With $LEAVES it also reads the others' regions, and SIGUSR1 makes it throw, return or exit in the middle of a step.
// With $FLURRY a step also has so many small calls among the ranks of each machine, which then all write to each other.
// With $GOSSIP it has so many rounds in which all ranks of the job write to each other.
#include <csignal>

#include "saves.hpp"

volatile std::sig_atomic_t asked_to_leave = 0;

/// Whether to return from `main` now, unless it leaves in another way.
bool leaves_here() {
  if (!asked_to_leave || now() / 1000 % 4 != 0) return false;
  const u64 way = now() / 4000 % 3;
  note("leaves", "'way':%lu", way);
  if (way == 0) throw std::runtime_error("the computation has failed");
  if (way == 1) std::exit(1);
  return true;
}

/// A region on the stack of `main`. What is destroyed after it may take its time.
class Field {
 public:
  explicit Field(sennit::Job& job) : job_(job) {
    fill(words_.data(), 8 * words_.size(), id_);
    region_.emplace(job.domain(), words_);
  }
  ~Field() { region_.reset(), usleep(id_ % 2 * (now() % 300'000)); }

  void trade() { all_ = job_.all_gather(Owner{region_->remote(), id_}); }
  sennit::Request read(u64 rank, Words& tile) {
    return job_.endpoint().async_read(sennit::Peer(rank), all_[rank].remote, tile);
  }
  bool is_of(u64 rank, const Words& tile) const { return holds(tile.data(), 8 * tile.size(), all_[rank].id); }

 private:
  struct Owner {
    sennit::RemoteAddress remote;
    u64 id;
  };

  sennit::Job& job_;
  const u64 id_ = now() / 1000;
  Words words_ = Words(8192);
  std::optional<sennit::MemoryRegion> region_;
  std::vector<Owner> all_;
};

/// Returns false if the rank is to leave, which it then does with a read under way.
bool read_all(Field& field, u64 size, u64 stamp) {
  bool right = true;
  for (u64 index = 0; index < 2 * size; ++index) {
    Words tile(1 + word(stamp, index) % 2000);
    sennit::Request read = field.read(index % size, tile);
    if (index == stamp % size && leaves_here()) return false;
    read.wait().check();
    right &= field.is_of(index % size, tile);
  }
  return note("read", "'right':%d", right), true;
}

/// Every rank sends a message of its own size to every other. Returns whether all that came here were right.
bool gossip(sennit::Group& group, u64 stamp) {
  const u64 me = group.rank(), size = group.size();
  const auto message = [&](u64 from, u64 to) {
    const u64 id = word(stamp, from * size + to);
    Words words(1 + id % (1 << (id >> 32) % 13));
    return fill(words.data(), 8 * words.size(), id), words;
  };
  std::vector<Words> sent, got, expected;
  std::vector<sennit::Outgoing> sends;
  std::vector<sennit::Incoming> receives;
  for (u64 other = (me + 1) % size; other != me; other = (other + 1) % size) {
    sends.push_back({int(other), std::as_bytes(std::span(sent.emplace_back(message(me, other))))});
    expected.push_back(message(other, me));
    receives.push_back({int(other), std::as_writable_bytes(std::span(got.emplace_back(expected.back().size())))});
  }
  group.exchange(sends, receives);
  return got == expected;
}

/// Returns whether the job has finished.
bool work(sennit::Job& job, sennit::Checkpoint& checkpoint, std::optional<Field>& field) {
  const int rank = job.rank(), size = job.size();
  const u64 first = u64(job.epoch()) << 24 | 1;
  static const u64 identity = now();
  note("met", "'members':%lu", digest(job.all_gather(identity)) + rank * is_planted("disagrees"));
  sennit::Group half = job.world().split(rank % 2);
  std::optional<sennit::Group> machine;
  if (getenv("FLURRY")) machine = job.world().split(host_number());
  if (field) field->trade();
  for (u64 stamp = first;; ++stamp) {
    // Each message is received a step late, so that every epoch ends with one on its way.
    u64 got = 0;
    job.endpoint().inject(sennit::Peer((rank + 1) % size), 1, sennit::bytes_of(stamp)).check();
    if (stamp == 11 && is_planted("revokes")) job.revoke();
    if (stamp > first) {
      const auto from = stamp % 2 ? sennit::Peer((rank + size - 1) % size) : sennit::kAnyPeer;
      job.endpoint().async_receive(from, 1, sennit::bytes_of(got)).wait().check();
      note("received", "'got':%lu,'wanted':%lu", got, stamp - 1);
    }
    call(job.world(), job.epoch(), 2 * stamp);
    if (stamp % 3 == 0) note("halved", "'right':%d", collective(half, job.epoch(), stamp).right);
    for (u64 round = getenv("GOSSIP") ? std::stoul(getenv("GOSSIP")) : 0; round > 0; --round)
      note("halved", "'right':%d", gossip(job.world(), stamp * 1000 + round));
    if (machine) {
      const bool right = flurry(*machine, stamp, std::stoul(getenv("FLURRY")));
      note("halved", "'right':%d", gossip(*machine, stamp) && right);
      if (stamp % 16 == 0) usleep(word(stamp, rank) % 700'000);  // Idle sessions give their memory back.
    }
    Part part = new_part(checkpoint, stamp, rank);
    if (stamp % 2) checkpoint.begin_save(part.buffers());
    if (field && (leaves_here() || !read_all(*field, size, stamp))) return false;
    call(job.world(), job.epoch(), 2 * stamp + 1);
    const u64 version = stamp % 2 ? checkpoint.end_save() : checkpoint.save(part.buffers());
    note_saved(checkpoint, stamp, version);
    if (job.world().all_reduce(int(is_told_to_stop()))) return job.finish(), true;
    if (stamp % 4 == 0) usleep(30'000);
  }
}

int main(int, char** argv) try {
  std::signal(SIGUSR1, [](int) { asked_to_leave = 1; });
  note("started", "'copies':%s", argv[1]);
  sennit::Job job = sennit::Job::join({.survive = true});
  sennit::Checkpoint checkpoint(job, {.copies = std::stoi(argv[1]), .may_shrink = true});
  std::optional<Field> field;
  if (getenv("LEAVES")) field.emplace(job);
  for (std::string change = "null";;) {
    note_entry(job, change);
    try {
      restore(checkpoint);
      if (!work(job, checkpoint, field)) return 1;
      return note("finished"), 0;
    } catch (const sennit::PeerFailed& failure) {
      if (is_planted("reports-death-late")) sleep(11);
      note_error(failure);
      const auto recovery = job.recover({.wait_for_replacements = sennit::timeout_from_seconds(std::stod(argv[2]))});
      change = change_of(recovery);
    }
  }
} catch (const sennit::Error& error) {
  return note_error(error), note("gave_up"), 1;
} catch (const std::runtime_error&) {
  return 1;
}
