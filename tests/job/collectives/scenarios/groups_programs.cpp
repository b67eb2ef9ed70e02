#include <bit>
#include <cfenv>

#include "scenario/parts.hpp"

using namespace scenario;

// late_for_mistake group|call: rank 0 starts a sum, and then a call with a wrong root. Rank 1 is late, in making the
// group or only in calling the sum.
SENNIT_PROGRAM(late_for_mistake) {
  Job job = Job::join();
  const auto be_late = [&](char in) { return job.rank() == 1 && argv[1][0] == in && usleep(300'000); };
  const std::vector<int> both{0, 1};
  std::vector<int> value{1}, other{0};
  be_late('g');
  Group group = job.world().subgroup(both, 5);
  be_late('c');
  Request sum = group.async_all_reduce(value, value);
  Request wrong = group.async_broadcast(other, job.rank() == 0 ? -1 : 0);
  std::puts(sum.wait().status.ok() && value[0] == 2 ? "right" : "failed");
  wrong.wait();
  job.barrier();
  return 0;
}

// late_for_aborts COUNT: in each of COUNT groups, rank 0 starts a sum and a call with a wrong root. Then it aborts them
// all. Rank 1 makes the groups only after that, and starts the sum in each. It prints how many still wait after 12 s.
SENNIT_PROGRAM(late_for_aborts) {
  Job job = Job::join();
  const int count = std::atoi(argv[1]);
  const std::vector<int> both{0, 1};
  std::vector<std::vector<int>> values(count, {1});
  std::vector<int> other{0};
  std::vector<Group> groups;
  std::vector<Request> requests;
  if (job.rank() == 1) job.barrier();
  for (int i = 0; i < count; ++i) {
    groups.push_back(job.world().subgroup(both, i + 1));
    requests.push_back(groups[i].async_all_reduce(values[i], values[i]));
    if (job.rank() == 0) requests.push_back(groups[i].async_broadcast(other, -1));
  }
  if (job.rank() == 0) {
    usleep(300'000);
    for (Group& group : groups) group.abort();
    usleep(300'000);
    job.barrier();
  } else {
    int waiting = 0;
    for (Request& request : requests)
      waiting += request.wait(std::chrono::seconds(waiting == 0 ? 12 : 0)).status == Errc::timed_out;
    std::printf("%d\n", waiting);
    for (Group& group : groups) group.abort();
  }
  job.barrier();
  return 0;
}

// aborting GROUPS: every rank splits off that many groups. The last rank aborts and frees each, and a moment later the
// others begin an all-to-all in each. Every one of those calls must fail.
SENNIT_PROGRAM(aborting) {
  Job job = Job::join();
  const int count = std::stoi(argv[1]);
  std::deque<Group> groups;
  for (int i = 0; i < count; ++i) groups.push_back(job.world().split(0));
  const std::vector<double> in(10'000 * job.size());
  std::vector<std::vector<double>> out(count, in);
  std::vector<Request> requests;
  job.barrier();
  if (job.rank() == 0) std::puts("ready"), std::fflush(stdout);
  sleep(1);
  if (job.rank() == job.size() - 1) {
    for (; !groups.empty(); groups.pop_front()) groups.front().abort();
  } else {
    usleep(300'000);
    for (int i = 0; i < count; ++i) requests.push_back(groups[i].async_all_to_all(in, out[i]));
  }
  (void)wait_all(requests, std::chrono::seconds(30));
  int pending = 0;
  for (Request& request : requests) pending += !request.test();
  pending = job.world().all_reduce(pending);
  if (job.rank() == 0) std::printf("%d pending\n", pending), std::fflush(stdout);
  job.barrier();
  _exit(0);
}

// queued CALLS: every rank makes that many asynchronous sums, rank 0 before the others. Then rank 0 makes a call with a
// wrong argument. All the sums come before the failure, and must be right.
SENNIT_PROGRAM(queued) {
  Job job = Job::join();
  Group group = job.world().split(0);
  std::vector<std::vector<int>> sums(std::stoi(argv[1]), std::vector<int>(100, 1));
  std::vector<Request> requests;
  job.barrier();  // Every rank has the group by now.
  if (job.rank() != 0) job.barrier();
  for (std::vector<int>& sum : sums) requests.push_back(group.async_all_reduce(sum, sum));
  std::vector<int> unused(1);
  Request mistake;
  if (job.rank() == 0) {
    try {
      mistake = group.async_broadcast(unused, job.size());
    } catch (const Error&) {
    }
    job.barrier();
  }
  (void)wait_all(requests, std::chrono::seconds(20));
  int bad = 0;
  for (std::size_t i = 0; i < sums.size(); ++i)
    bad += !requests[i].test() || !requests[i].wait().status.ok() || sums[i].back() != job.size();
  bad = job.world().all_reduce(bad);
  if (job.rank() == 0) std::printf("%d\n", bad), std::fflush(stdout);
  job.barrier();
  _exit(0);
}

// differ BYTES: rank 0 calls `split`, while the others gather a struct of 8 or 12 bytes.
namespace differ {
struct Pair {
  int first, second;
};
struct Triple {
  int first, second, third;
};

SENNIT_PROGRAM(differ) {
  Job job = Job::join();
  try {
    if (job.rank() == 0) {
      std::printf("succeeded: a group of %d\n", job.world().split(7).size());
    } else {
      Group& world = job.world();
      const int got =
          argv[1][0] == '8' ? world.all_gather(Pair{1, 2})[0].first : world.all_gather(Triple{1, 2, 3})[0].first;
      std::printf("succeeded: rank 0 gave %d\n", got);
    }
  } catch (const Error& error) {
    std::puts(error.code() == Errc::invalid_argument ? "refused" : error.what());
  }
  return 0;
}
}  // namespace differ

// batches abort|keep: two ranks use 100 groups at a time. Rank 1 destroys each at once. Rank 0 destroys them after the
// batch, and perhaps aborts them first.
SENNIT_PROGRAM(batches) {
  Job job = Job::join();
  int used = 0;
  try {
    while (used < 80'000) {
      std::vector<Group> groups;
      for (int i = 0; i < 100; ++i, ++used) {
        Group group = job.world().split(0);
        group.barrier();
        if (job.rank() == 0) groups.push_back(std::move(group));
      }
      job.barrier();
      for (Group& group : groups) {
        if (argv[1][0] == 'a') group.abort();
      }
    }
  } catch (const Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  if (job.rank() == 1) std::printf("%d\n", used);
  return 0;
}

// parts FIRST: four ranks make a subgroup of all with the label FIRST, and then two pairs with the label FIRST + 1.
SENNIT_PROGRAM(parts) {
  Job job = Job::join();
  const std::uint64_t first = std::stoul(argv[1]);
  try {
    const std::vector<int> everybody{0, 1, 2, 3}, two{job.rank() & 2, job.rank() | 1};
    Group all = job.world().subgroup(everybody, first);
    const int ranks = all.all_reduce(1);
    Group pair = job.world().subgroup(two, first + 1);
    std::printf("rank %d: right %d\n", job.rank(), ranks == 4 && pair.all_reduce(1) == 2);
  } catch (const Error& error) {
    std::printf("rank %d: %s\n", job.rank(), error.what());
  }
  return 0;
}

// Every rank turns flush-to-zero on after joining. Rank 0 waits for its all-reduce at once, the others compute first.
SENNIT_PROGRAM(float_mode) {
  const std::string mode = argv[1];
  Job job = Job::join();
#ifdef __x86_64__
  if (mode == "flush") __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);
#endif
  if (mode == "upward") std::fesetround(FE_UPWARD);
  int differed = 0;
  for (int round = 0; round < 50; ++round) {
    const bool first = job.rank() == 0;
    const float in[2] = {first ? 3e-38F : -2.5e-38F, first ? 1.0F : 1e-9F};
    float out[2];
    if (first) usleep(2000);
    Request request = job.world().async_all_reduce(in, out);
    if (!first) usleep(20000);
    request.wait().check();
    const auto all = job.world().all_gather(std::bit_cast<std::uint64_t>(out));
    if (all.front() != all.back() && differed++ == 0 && first)
      std::printf("rank 0 has %016lx, the last %016lx\n", all.front(), all.back());
  }
  if (job.rank() == 0) std::printf("%s: the ranks' bits differed in %d of 50 calls\n", argv[1], differed);
  return 0;
}
