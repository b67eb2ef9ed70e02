#include <numeric>

#include "scenario/parts.hpp"

using namespace scenario;

/// Prints after how many seconds the call has failed, and which rank it blames.
static void time_failure(bool prints, const auto& call) {
  const auto began = Clock::now();
  try {
    call();
  } catch (const PeerFailed& failure) {
    if (prints) std::printf("%.3f %d\n", seconds_since(began), failure.rank().value_or(-1)), std::fflush(stdout);
  }
}

// Twelve ranks, each a machine of its own. After many calls comes a barrier, and straight after it rank 11 stops for
// good. The others' next call must fail within 10 s. With the argument "control" the barrier is the world's.
SENNIT_PROGRAM(stop_after_barrier) {
  Job job = Job::join({.settings = on_machine(given_rank())});
  for (int i = 0; i < 200; ++i) (void)job.world().all_reduce(1);
  std::string(argv[1]) == "control" ? job.world().barrier() : job.barrier();
  if (job.rank() == 11) raise(SIGSTOP);
  time_failure(true, [&] { (void)job.world().all_reduce(1); });
  return 0;
}

// Twelve ranks, each a machine of its own. Rank 11 stops for good, and the others begin an all-reduce of one number.
// 8 s into it, the rank that the argument names stops too. The call must fail on the rest within 10 s.
// With a second argument, all ranks but that one stop then.
SENNIT_PROGRAM(two_stops) {
  Job job = Job::join({.settings = on_machine(given_rank())});
  job.barrier(), sleep(1);
  if (job.rank() == 11) raise(SIGSTOP);
  if ((job.rank() == std::atoi(argv[1])) != (argc > 2)) std::thread([] { sleep(8), raise(SIGSTOP); }).detach();
  time_failure(true, [&] { (void)job.world().all_reduce(1); });
  return 0;
}

// late_maker group|call: the last rank is killed. Rank 0 is 20 s late, in making a subgroup of all or only in calling
// its barrier. The others print how many seconds their barrier took to fail.
SENNIT_PROGRAM(late_maker) {
  Job job = Job::join();
  const auto be_late = [&](char in) { return job.rank() == 0 && argv[1][0] == in && sleep(20); };
  std::vector<int> all(job.size());
  std::iota(all.begin(), all.end(), 0);
  job.barrier();
  be_late('g');
  Group group = job.world().subgroup(all, 5);
  be_late('c');
  if (job.rank() == job.size() - 1) usleep(200'000), raise(SIGKILL);
  time_failure(job.rank() != 0, [&] { group.barrier(); });
  return 0;
}

// early_caller VICTIM: in a job of 16, rank 1 is early for a barrier, and the others compute for 20 s. One of them is
// killed. Rank 1 prints how many seconds its barrier took to fail.
SENNIT_PROGRAM(early_caller) {
  Job job = Job::join();
  job.barrier();
  if (job.rank() == std::atoi(argv[1])) usleep(200'000), raise(SIGKILL);
  if (job.rank() != 1) sleep(20);
  time_failure(job.rank() == 1, [&] { job.world().barrier(); });
  return 0;
}

// early_subgroup VICTIM: likewise, in a group that the late ranks have yet to make.
SENNIT_PROGRAM(early_subgroup) {
  Job job = Job::join();
  job.barrier();
  if (job.rank() == std::atoi(argv[1])) usleep(200'000), raise(SIGKILL);
  if (job.rank() != 1) sleep(12);
  std::vector<int> all(job.size());
  for (int rank = 0; rank < job.size(); ++rank) all[rank] = rank;
  Group group = job.world().subgroup(all, 1);
  time_failure(job.rank() == 1, [&] { group.barrier(); });
  return 0;
}

// busy_groups COUNT: every rank starts a barrier in each of COUNT groups, but the last one crashes instead.
SENNIT_PROGRAM(busy_groups) {
  Job job = Job::join();
  std::vector<Group> groups;
  while (std::ssize(groups) < std::atoi(argv[1])) groups.push_back(job.world().split(0));
  job.barrier();
  if (job.rank() == job.size() - 1) usleep(100'000), raise(SIGKILL);
  time_failure(true, [&] {
    std::vector<Request> calls(groups.size());
    std::ranges::transform(groups, calls.begin(), [](Group& group) { return group.async_barrier(); });
    if (std::ranges::none_of(calls, [](Request& call) { return call.wait().status.ok(); })) groups.back().check();
  });
  return 0;
}

// deaths FIRST LAST: in a job of four on two machines, rank 0 computes for 20 s before a barrier. Ranks FIRST to LAST
// are killed meanwhile, 100 ms apart. The others print how many seconds their barrier took to fail.
SENNIT_PROGRAM(deaths) {
  Job job = Job::join();
  const int first = std::atoi(argv[1]), last = std::atoi(argv[2]), rank = job.rank();
  job.barrier();
  if (rank >= first && rank <= last) usleep(1'200'000 + 100'000 * (rank - first)), raise(SIGKILL);
  if (rank == 0) sleep(20);
  time_failure(rank != 0, [&] { job.world().barrier(); });
  return 0;
}

// held_barrier stop|exit: rank 0 scatters a large block to rank 1, and none to rank 2, which then stops or exits. The
// others enter the job's barrier while the block is on its way. Any further rank has
// nothing to wait for, and so sends its part of the barrier at once.
SENNIT_PROGRAM(held_barrier) {
  Job job = Job::join();
  std::vector<std::size_t> counts(job.size());
  counts[1] = 32 << 20;
  std::vector<char> all(job.rank() == 0 ? counts[1] : 0), block(counts[job.rank()]);
  Request request = job.world().async_scatter(all, block, 0, counts);
  if (job.rank() == 2) {
    request.wait().check();
    job.world().flush();
    if (std::string(argv[1]) == "stop") raise(SIGSTOP);
    _exit(0);
  }
  const auto began = Clock::now();
  try {
    job.barrier();
  } catch (const PeerFailed& failure) {
    const std::chrono::duration<double> took = Clock::now() - began;
    std::printf("%s: rank %d was told after %.1f s: %s\n", argv[1], job.rank(), took.count(), failure.what());
    std::fflush(stdout);
  }
  if (job.rank() == 1 && request.wait().status.ok()) std::puts("the block has come"), std::fflush(stdout);
  pause();
  return 0;
}
