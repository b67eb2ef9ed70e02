#include "scenario/parts.hpp"

using namespace scenario;

// Runs barriers in a surviving job until one fails, goes on without the lost ranks, and says who they were.
SENNIT_PROGRAM(shrinker) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.survive = true});
  std::printf("pid %d %d\n", job.rank(), getpid());
  try {
    for (;; usleep(200'000)) job.barrier();
  } catch (const PeerFailed&) {
    std::string line = "lost";
    for (const int rank : job.recover({.wait_for_replacements = 0s}).lost) line += " " + std::to_string(rank);
    if (job.rank() == 0) std::puts(line.c_str());
  }
  pause();
  return 0;
} catch (const Error& error) {
  std::puts(error.what());
  return 0;
}

// The tutorial's loop: restore, work and save, recover. A lost checkpoint or a write-off ends the process.
SENNIT_PROGRAM(endless_saver) try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join({.survive = true});
  std::printf("pid %d %d\n", job.rank(), getpid());
  Checkpoint checkpoint(job, {.copies = 1});
  for (int step = 0;;) {
    try {
      if (checkpoint.restore({{"step", step}})) std::printf("rank %d has restored step %d\n", job.rank(), step);
      for (;; usleep(200'000)) {
        checkpoint.save({{"step", ++step}});
        if (step == 3) std::printf("rank %d has saved\n", job.rank());
      }
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
  return 0;
} catch (const Error& error) {
  std::printf("%s\n", error.what());
  return error.code() != Errc::data_lost;
}

// Rank 2 of a surviving job is paused and written off. When it wakes, it writes to a cell of another rank's.
namespace sleeper {
struct Card {
  Address address;
  RegionKey key;
  pid_t process;
};

struct Rank {
  Job job = Job::join({.survive = true});
  AddressVector peers{job.domain()};
  CompletionQueue queue{job.domain()};
  // The job's own endpoint would race with the news of the write-off. One with its incarnation stands in for it.
  Endpoint own{job.domain(), peers, queue, {.incarnation = job.rank() == 2 ? job.endpoint().incarnation() : 0}};
  std::uint64_t cell = 0;
  MemoryRegion region{job.domain(), bytes_of(cell)};
  const Card card{own.address(), region.key(), getpid()};

  void recover_from(int rank, Duration wait) {
    (void)job.endpoint().async_receive(Peer(rank), 0, {}).wait();
    job.recover({.wait_for_replacements = wait});
  }

  [[noreturn]] void write_to(const Card& target) {
    const std::uint64_t one = 1;
    const Errc end = own.async_write(peers.insert(target.address), {target.key}, bytes_of(one)).wait().status.code();
    kill(target.process, end == Errc::written_off ? SIGUSR1 : SIGUSR2);
    _exit(0);
  }

  void wake_and_judge(pid_t sleeper) const {
    static volatile sig_atomic_t answer = 0;
    for (const int number : {SIGUSR1, SIGUSR2}) signal(number, [](int which) { answer = which; });
    kill(sleeper, SIGCONT);
    while (answer == 0) usleep(10'000);
    printf("the cell holds %lu, and the write ended as %s\n", cell, answer == SIGUSR1 ? "written_off" : "another");
    fflush(stdout);
  }
};

// The cell is a survivor's.
SENNIT_PROGRAM(write_to_survivor) {
  Rank self;
  Card cards[3];
  self.job.world().all_gather(std::span(&self.card, 1), std::span(cards));
  if (self.job.rank() == 2) {
    sleep(1);  // The others have left the collective by then.
    raise(SIGSTOP);
    self.write_to(cards[0]);
  }
  self.recover_from(2, 0s);
  if (self.job.rank() == 0) self.wake_and_judge(cards[2].process);
  self.job.finish();
  return 0;
}

// The cell is that of a rank that is replaced later.
SENNIT_PROGRAM(write_to_replacement) {
  Rank self;
  if (self.job.epoch() != 0) {
    std::ofstream("card").write(reinterpret_cast<const char*>(&self.card), sizeof self.card);
    pid_t sleeper = 0;
    if (!(std::ifstream("sleeper") >> sleeper)) return 2;
    self.wake_and_judge(sleeper);
  } else if (self.job.rank() == 2) {
    std::ofstream("sleeper") << getpid();
    sleep(1);  // The others have joined by then.
    raise(SIGSTOP);
    Card card;
    std::ifstream("card").read(reinterpret_cast<char*>(&card), sizeof card);
    self.write_to(card);
  } else {
    self.recover_from(2, 0s);
    if (self.job.rank() == 1) raise(SIGKILL);
    self.recover_from(1, kForever);
  }
  self.job.finish();
  return 0;
}
}  // namespace sleeper
