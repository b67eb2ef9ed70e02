#include <filesystem>

#include "scenario/parts.hpp"

using namespace scenario;

// Ranks and their script meet through files.
static void say(const std::string& name, const std::string& text = "") {
  std::ofstream(".new" + name) << text;
  std::filesystem::rename(".new" + name, name);
}

static std::string await(const std::string& name) {
  while (!std::filesystem::exists(name)) usleep(10000);
  std::string text;
  std::ifstream(name) >> text;
  return text;
}

static Job join_by_hand(int rank, int size) {
  if (rank != 0) return Job::join({.manual = ManualLaunch{rank, size, {}, await("root")}});
  return Job::join({.manual = ManualLaunch{0, size, [](const Address& at) { say("root", at.to_string()); }, "h0"}});
}

// A job of two. Rank 1 is cut off and started again on another machine. Its first life is still running.
// The argument is root, first or second.
namespace two_lives {
static int root() {
  Job job = join_by_hand(0, 2);
  std::uint64_t cells[2] = {0, 0};  // Whose result this is, and how often rank 1 has reported it.
  MemoryRegion region(job.domain(), cells);
  job.all_gather(region.remote());
  say("running");
  while (job.refresh().empty()) usleep(100000);
  job.all_gather(region.remote());
  std::uint64_t life = 0;
  job.endpoint().async_receive(Peer(1), 1, bytes_of(life)).wait().check();
  if (life != 2 || cells[0] != 2 || cells[1] != 1) return 2;
  life = 0;
  Request late = job.endpoint().async_receive(kAnyPeer, 1, bytes_of(life));
  say("refreshed");
  const std::string first_saw = await("first-done");
  const bool got = late.wait(1s).status.ok();
  printf(
      "after refresh() had named rank 1's second life: cell written by life %lu, counter %lu (should be 2 and 1), %s; "
      "the first life's operations ended as %s\n",
      cells[0], cells[1], got ? "a message of life 1 was received" : "no stale message", first_saw.c_str());
  return got || cells[0] != 2 || cells[1] != 1;
}

static int worker(std::uint64_t life) {
  Job job = join_by_hand(1, 2);
  const RemoteAddress cells = job.all_gather(RemoteAddress{})[0];
  if (life == 1) await("healed");  // It computes for all that time.
  std::uint64_t before = 0;
  std::string ends;
  const auto note = [&](Request request) { ends += std::string(name(request.wait(15s).status.code())) + ","; };
  note(job.endpoint().async_write(Peer(0), cells, bytes_of(life)));
  note(job.endpoint().async_fetch_add(Peer(0), cells + 8, 1, before));
  note(job.endpoint().async_send(Peer(0), 1, bytes_of(life)));
  if (life == 1) say("first-done", ends);
  return pause();
}

SENNIT_PROGRAM(two_lives) try {
  alarm(80);
  const std::string role = argv[1];
  const int status = role == "root" ? root() : worker(role == "first" ? 1 : 2);
  flush_and_exit(status);
} catch (const std::exception& error) {
  printf("%s: %s\n", argv[1], error.what());
  return 2;
}
}  // namespace two_lives

// A job of two, whose rank 1 has three lives. Rank 0 never hears of the second, which is still running at the end.
// The argument is root, first, second or third. A number after it says how many more lives come before the third.
namespace three_lives {
static int root() {
  Job job = join_by_hand(0, 2);
  std::uint64_t cell = 0;
  MemoryRegion region(job.domain(), bytes_of(cell));
  say("key", std::to_string(std::uint64_t(region.key())));
  await("third");
  if (job.refresh().empty()) return 2;
  say("refreshed");
  const std::string ends = await("second-done");
  printf("the second life's write and refresh ended as %s, and the cell holds %lu\n", ends.c_str(), cell);
  flush_and_exit(cell != 0 || ends != "written_off,written_off");
}

static int worker(const std::string& life) {
  Job job = join_by_hand(1, 2);
  const RegionKey key{std::stoull(await("key"))};
  if (life == "first") raise(SIGKILL);
  say(life);
  if (life == "third") return pause();
  await("healed");
  const std::uint64_t two = 2;
  std::string ends(name(job.endpoint().async_write(Peer(0), {key}, bytes_of(two)).wait(15s).status.code()));
  try {
    job.refresh();
    ends += ",ok";
  } catch (const Error& error) {
    ends += "," + std::string(name(error.code()));
  }
  say("second-done", ends);
  return pause();
}

SENNIT_PROGRAM(three_lives) try {
  alarm(80 + (argv[2] ? std::stoi(argv[2]) / 4 : 0));
  const std::string role = argv[1];
  return role == "root" ? root() : worker(role);
} catch (const std::exception& error) {
  printf("%s: %s\n", argv[1], error.what());
  return 2;
}
}  // namespace three_lives

// ancient_life root|old|passing|owner RANK. Rank 1's old life writes to rank 2, which has just restarted.
SENNIT_PROGRAM(ancient_life) {
  const std::string role = argv[1];
  Job job = join_by_hand(role == "root" ? 0 : std::stoi(argv[2]), 3);
  std::uint64_t cell = 0;
  if (role == "passing") raise(SIGKILL);
  if (role == "old") {
    say("old");
    const RegionKey key{std::stoull(await("key"))};
    cell = 1;
    say("written", std::string(name(job.endpoint().async_write(Peer(2), {key}, bytes_of(cell)).wait().status.code())));
  }
  if (role != "owner") return pause();
  const MemoryRegion region(job.domain(), bytes_of(cell));
  say("key", std::to_string(std::uint64_t(region.key())));
  const std::string end = await("written");
  printf("the write ended as %s, and the cell holds %lu\n", end.c_str(), cell);
  flush_and_exit(0);
}

// late_caller refresh|recover [reports]. Once the file `go` is there, rank 0 calls `refresh`, or all call `recover`.
// With `reports`, the others only send it a message, and its `recover` has a timeout of 2 s.
SENNIT_PROGRAM(late_caller) {
  setlinebuf(stdout);
  const bool recovers = argv[1] == std::string("recover");
  Job job = Job::join();
  if (argc > 2 && job.rank() != 0) (void)job.endpoint().async_send(Peer(0), 0, {}).wait();
  puts("up");
  if (argc > 2 && job.rank() != 0) return pause();
  while (!std::filesystem::exists("go")) (void)job.endpoint().async_receive(kAnyPeer, 0, {}).wait(20ms);
  const auto began = std::chrono::steady_clock::now();
  try {
    if (recovers) job.recover(argc > 2 ? RecoveryOptions{.timeout = 2s} : RecoveryOptions{});
    if (!recovers && job.rank() == 0) job.refresh();
  } catch (const Error& error) {
    printf("threw: %s\n", error.what());
  }
  if (job.rank() == 0) printf("%ld ms, done\n", (std::chrono::steady_clock::now() - began) / 1ms);
  return pause();
}

// Rank 1 says its address and crashes. Once the file `go` is there, rank 0 sends to it twice.
SENNIT_PROGRAM(sender_to_dead) {
  Job job = Job::join();
  if (job.rank() == 1) {
    say("dead", job.endpoint().address().to_string());
    await("joined");
    raise(SIGKILL);
  }
  say("joined");
  await("go");
  for (int tries = 0; tries < 2; ++tries) {
    const Errc end = job.endpoint().async_send(Peer(1), 0, {}).wait().status.code();
    printf("the send ended as %s\n", std::string(name(end)).c_str());
  }
  flush_and_exit(0);
}

// The first third of the ranks call `refresh` once the file `go` is there. The others keep reading from them.
SENNIT_PROGRAM(refreshing_servers) {
  setlinebuf(stdout);
  Job job = Job::join();
  const int servers = job.size() / 3;
  puts("up");
  if (job.rank() < servers) {
    await("go");
    job.refresh();
    puts("done");
    return pause();
  }
  for (;; usleep(200'000)) {
    for (int to = 0; to < servers; ++to) (void)job.endpoint().read(Peer(to), {}, {});
    while (const auto ended = job.queue().next(0s)) {
      if (ended->status == Errc::written_off) puts("written off");
    }
  }
}

// moving_rank RANK stays|crashes|restarts. Each message bears the rank that it is for, and its tag is the sender's.
SENNIT_PROGRAM(moving_rank) try {
  alarm(80);
  setlinebuf(stdout);
  const int rank = std::stoi(argv[1]);
  const std::string role = argv[2];
  bool failed = false;
  Job job = join_by_hand(rank, 4);
  say(role + argv[1]);
  if (role == "crashes") {
    for (const char* other : {"stays0", "crashes1", "crashes2", "stays3"}) await(other);
    raise(SIGKILL);
  }
  await("restarts1");
  if (rank == 0) {  // It has not heard of the restarts yet.
    const int two = 2;
    for (int attempt = 0; attempt < 3; ++attempt) {
      (void)job.endpoint().inject(Peer(2), 99, bytes_of(two));
      usleep(300'000);
    }
    say("posted");
  }
  await("posted");
  if (rank == 1 && job.endpoint().async_peek(kAnyPeer, 99).wait(1s).status.ok())
    printf("rank 1 got a message that was for rank 2\n"), failed = true;
  say(std::string("looked") + argv[1]);
  await("looked1");
  job.refresh();
  int meant_for = -1;
  job.world().barrier();
  for (int from = 0; from < 4; ++from) {
    for (int to = 0; from == rank && to < 4; ++to) {
      if (to != rank) job.endpoint().async_send(Peer(to), from, bytes_of(to)).wait(15s).status.check();
    }
    if (from == rank) continue;
    job.endpoint().async_receive(Peer(from), from, bytes_of(meant_for)).wait(15s).status.check();
    if (meant_for != rank) throw std::runtime_error("it got another rank's message");
  }
  job.world().barrier();
  return failed;
} catch (const std::exception& error) {
  printf("rank %s: %s\n", argv[1], error.what());
  return 1;
}

// Runs barriers in a surviving job, and says which epochs it has reached. With an argument, it tries to join for ever.
SENNIT_PROGRAM(barriers) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::printf("pid %d %d\n", given_rank(), getpid());
  Job job = Job::join({.timeout = argc > 1 ? kForever : JoinOptions().timeout, .survive = true});
  while (true) {
    try {
      job.barrier();
      std::printf("rank %d runs in epoch %u\n", job.rank(), job.epoch());
      for (;; usleep(200'000)) job.barrier();
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
}

// Joins a surviving job, and ends it after one collective has succeeded.
SENNIT_PROGRAM(one_barrier) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::printf("pid %s %d\n", std::getenv("SENNIT_JOB_RANK"), getpid());
  Job job = Job::join({.timeout = kForever, .survive = true});
  std::printf("rank %d joined\n", job.rank());
  work_and_finish(job, [&] { job.world().barrier(); });
  std::printf("rank %d finished in epoch %u\n", job.rank(), job.epoch());
  return 0;
}
