// leaver STORY SEED: a rank of a short job, which exits straight after its last call, in one of the ways of
// collectives.md.
//   succeed    the last call succeeds                  disagree   one rank gives it another size
//   die        one rank is killed before or in it      freeze     one rank stops for good, and perhaps a second
//   throw      one rank's operation throws             regions    even ranks exit while odd ones access their memory
//   linger     ranks stay for up to 2 s afterwards     repeat     there are a hundred calls
//   wait       it joins for at most 5 s                stay       it joins, and sleeps
//   split      one half of the job disagrees in a group of its own
#include <csignal>
#include <thread>

#include "calls.hpp"

constexpr u64 kBytes = 256 << 10;

/// An exit handler that touches only a local array of its own, which lies where the locals of `main` were.
void write_report() {
  char report[4 * kBytes];
  std::memset(report, 0xee, sizeof report);
  asm volatile("" : : "r"(report) : "memory");
  usleep(20'000);
  note("reused", "'right':%d", std::count(report, std::end(report), char(0xee)) == sizeof report);
}

void access_until_it_fails(sennit::Job& job, sennit::RemoteAddress remote, char* memory, std::mt19937_64& random) {
  const sennit::Peer owner{unsigned(job.rank() - 1)};
  for (const u64 start = now(); now() - start < 20e9;) {
    const u64 size = 8 + random() % (kBytes >> random() % 8) / 2;
    sennit::Request write = job.endpoint().async_write(owner, remote + kBytes, {memory + kBytes, size});
    if (!job.endpoint().async_read(owner, remote, {memory, size}).wait().status.ok()) return;
    note("read", "'right':%d,'size':%lu,'reused':%ld", holds(memory, size, job.rank() - 1), size,
         std::count(memory, memory + size, char(0xee)));
  }
}

/// A process that freezes is killed 22 s later.
void die_after(u64 microseconds, bool freezes) {
  std::thread([=] {
    usleep(microseconds);
    sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
    const itimerspec delay{.it_value = {.tv_sec = 22}};
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &event, &timer), timer_settime(timer, 0, &delay, nullptr);
    note("dies"), raise(freezes ? SIGSTOP : SIGKILL);
  }).detach();
}

int main(int, char** argv) {
  const std::string story = argv[1];
  const u64 seed = std::stoul(argv[2]);
  struct {
    alignas(8) char memory[2 * kBytes];  // the first half is read, and the second written
    char room[kBytes];                   // for the frames of `exit` itself, which no library could keep peers from
  } locals;
  char(&memory)[2 * kBytes] = locals.memory;
  note("started");
  try {
    if (story == "wait") return sennit::Job::join({.timeout = std::chrono::seconds(5)}), 0;
  } catch (const sennit::Error& error) {
    return note_error(error), 1;
  }
  sennit::Job* job = new sennit::Job(sennit::Job::join());
  std::mt19937_64 random(seed * 100 + job->rank());
  const u64 odd_one = seed % job->size(), way = random() % 4;
  const bool barrier = story == "succeed" && seed % 5 == 0;
  note("entered", "'epoch':0,'rank':%d,'size':%d,'odd_one':%lu,'way':%lu", job->rank(), job->size(), odd_one,
       barrier ? 4 : way);
  if (story == "stay") sleep(60);
  try {
    for (u64 index = 0; index <= seed % 3; ++index) call(job->world(), seed, index);
    if (story != "succeed") job->barrier();
    note("last");
    if (barrier) job->barrier(), note("finished"), _exit(0);
    if (story == "disagree") {
      Words values((1 << seed % 16) + (u64(job->rank()) == odd_one));
      job->world().all_reduce(values, values);
    } else if (story == "throw") {
      Words values(1 << (10 + seed % 10));
      const auto add = [&](u64 a, u64 b) {
        return u64(job->rank()) == odd_one ? throw std::runtime_error("no sums") : a + b;
      };
      job->world().all_reduce(values, values, sennit::Reduction::of<u64>(add));
    } else if (story == "die" || story == "freeze") {
      if (u64(job->rank()) == odd_one)
        die_after(random() % (1 << random() % 17), story == "freeze");
      else if (story == "freeze" && u64(job->rank()) == seed / 100 % (2 * job->size()))
        die_after(random() % 8'000'000, true), sleep(random() % 2 * 9);  // perhaps it is late for the call
      for (u64 index = 3;; ++index) call(job->world(), seed, index);
    } else if (story == "split") {
      sennit::Group half = job->world().split(job->rank() % 2, job->rank());
      const bool is_mistaken = u64(job->rank()) % 2 == odd_one % 2;
      for (const bool first : {true, false}) {
        Words values((1 << seed % 16) + (first && u64(job->rank()) == odd_one));
        const bool fails = !half.async_all_reduce(values, values).wait().status.ok();
        note("half", "'right':%d", fails == is_mistaken);
      }
      call(job->world(), seed, 3);
    } else if (story == "repeat") {
      for (u64 index = 3; index < 100; ++index) call(job->world(), seed, index);
    } else if (story == "linger") {
      usleep(random() % 4 == 0 ? random() % 2'000'000 : 0);
    } else if (story == "regions") {
      fill(memory, kBytes, job->rank());
      const auto remotes = job->all_gather((new sennit::MemoryRegion(job->domain(), memory))->remote());
      if (job->rank() % 2 == 0) {
        if (way != 0) std::atexit(write_report);
        usleep(random() % 200'000), note("finished");
        if (way == 1) std::exit(0);
        return 0;
      }
      access_until_it_fails(*job, remotes[job->rank() - 1], memory, random);
    }
    note("finished");
  } catch (const sennit::Error& error) {
    note_error(error);
  } catch (const std::runtime_error&) {
    note("finished");
  }
  if (way == 0) delete job;
  if (way == 1) std::exit(0);
  if (way == 2) job->close_groups(), _exit(0);
}
