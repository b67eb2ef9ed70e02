// rank MODE. Rank 1 is killed while rank 0 copies its buffers for the second save. With `thread`, a thread of rank 0
// watches for restarts by `refresh`.
#include <atomic>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace std::chrono_literals;

int main(int, char** arguments) {
  sennit::Job job = sennit::Job::join();
  sennit::Checkpoint checkpoint(job);
  int step = 0;
  std::vector<char> field(job.rank() == 0 ? 600'000'000 : 1, 1);
  if (job.epoch() == 0) {
    step = 1;
    checkpoint.save({{"step", step}});
    job.barrier();
    std::jthread watcher;
    if (job.rank() == 0 && arguments[1] == std::string("thread")) {
      watcher = std::jthread([&] {
        while (job.refresh().empty()) std::this_thread::sleep_for(10ms);
      });
    }
    step = 2;
    if (job.rank() == 1) {
      checkpoint.begin_save({{"step", step}});
      std::raise(SIGKILL);
    }
    try {
      const auto version = checkpoint.save({{"step", step}, {"field", field}});
      std::printf("rank %d: the save of step 2 returned (%d)\n", job.rank(), static_cast<int>(version));
    } catch (const sennit::PeerFailed&) {
      std::printf("rank %d: the save of step 2 threw\n", job.rank());
    }
    if (watcher.joinable()) watcher.join();
    while (job.epoch() == 0 && job.refresh().empty()) std::this_thread::sleep_for(10ms);
  }
  if (!checkpoint.restore({{"step", step}})) return 1;
  std::printf("rank %d: restored step %d\n", job.rank(), step);
  job.barrier();
}
