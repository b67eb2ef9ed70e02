#include "scenario/parts.hpp"

using namespace scenario;

// Rank 4 scatters an array, waits for that call, passes the job's barrier, and leaves by _exit. The others wait for
// their blocks only after the barrier. As controls, `close` calls close_groups first, and in `wait` all wait before it.
// The second argument says whether the scatter is in the `world` or in an `other` group.
SENNIT_PROGRAM(scatter_and_exit) {
  constexpr int kRoot = 4;
  const std::string mode = argv[1];
  Job job = Job::join();
  Group other = job.world().split(0);
  Group& group = argv[2] == std::string("other") ? other : job.world();
  std::vector<double> block(1500), all(block.size() * job.size(), 1.0);
  for (int i = 0; i < 5; ++i) group.scatter(all, block, kRoot);
  job.barrier();
  Request request = group.async_scatter(all, block, kRoot);
  try {
    if (job.rank() == kRoot || mode == "wait") request.wait().check();
    job.barrier();
    if (job.rank() == kRoot && mode == "close") job.close_groups();
    if (job.rank() == kRoot) _exit(0);
    if (!request.wait().status.ok()) group.check();
    if (job.rank() == 0) std::puts("done");
  } catch (const Error& error) {
    std::printf("FAILED at rank %d: %s\n", job.rank(), error.what());
  }
  return 0;
}

// Three all-to-alls, then `job.barrier()` and `_exit`, which collectives.md says fails no other rank's call.
// With the argument "control" the three calls are barriers, which send nothing beside the tree exchange.
SENNIT_PROGRAM(barrier_and_exit) {
  Job job = Job::join();
  std::vector<long> in(100 * job.size()), out(in);
  try {
    for (int i = 0; i < 3; ++i)
      std::string(argv[1]) == "control" ? job.world().barrier() : job.world().all_to_all(in, out);
    job.barrier();
    std::printf("done\n");
  } catch (const Error& error) {
    std::printf("FAILED at rank %d: %.30s\n", job.rank(), error.what());
  }
  flush_and_exit(0);
}

// Rank 0 ends many broadcasts, finishes and exits at once. Rank 1 finishes first, and only then looks at its requests.
SENNIT_PROGRAM(finish_and_exit) {
  Job job = Job::join({.survive = true});
  std::vector<std::vector<char>> arrays(60, std::vector<char>(16'000));
  std::vector<Request> requests;
  for (std::vector<char>& array : arrays) requests.push_back(job.world().async_broadcast(array, 0));
  if (job.rank() == 1) job.finish();
  int failed = 0;
  for (Request& request : requests) failed += !request.wait().status.ok();
  if (job.rank() == 0) job.finish();
  std::printf("%d failed\n", failed);
  flush_and_exit(0);
}

// Rank 0's operation throws in a large all-reduce. Each rank prints its error and leaves, as a program would.
// With the argument "stay" they wait for each other first, which is the control.
SENNIT_PROGRAM(throwing_sum) {
  constexpr int kMachineOf[] = {0, 0, 1, 2, 1, 0, 0};
  Job job = Job::join({.settings = on_machine(kMachineOf[given_rank()])});
  std::vector<int> values(1 << 20);
  const auto fussy = [&](int a, int b) { return job.rank() == 0 ? throw std::runtime_error("no sums today") : a + b; };
  Group group = job.world().split(0);
  try {
    group.all_reduce(values, values, Reduction::of<int>(fussy));
    std::printf("rank %d: success\n", job.rank());
  } catch (const PeerFailed& error) {
    const bool names_thrower = error.code() == Errc::revoked && std::string_view(error.what()).starts_with("rank 0 ");
    std::printf("%s at rank %d: %s\n", names_thrower ? "told" : "BLAMED", job.rank(), error.what());
  } catch (const std::exception& error) {
    std::printf("told at rank %d: %s\n", job.rank(), error.what());
  }
  if (std::string(argv[1]) == "stay") job.barrier();
  return 0;
}
