#include "scenario/parts.hpp"

using namespace scenario;

// Every rank sends 64 to 256 KB to the last one, which receives 32 at a time, by tag and from any peer.
// All ranks poll, and back off while they find nothing. Nobody is paused, killed or cut off.
namespace gather {
std::size_t size_of(int rank) { return 65536 + rank * 7919 % 196608; }
double now() { return std::chrono::duration<double>(Clock::now().time_since_epoch()).count(); }

Completion poll(Job& job) {
  for (int empty = 1;; ++empty) {
    if (const auto completion = job.queue().next(std::chrono::seconds(0))) return *completion;
    empty < 16 ? std::this_thread::yield() : (void)usleep(std::min(empty * 5, 2000));
  }
}

// Shows that the root runs all the while.
void report_cpu() {
  for (;; sleep(1)) printf("cpu at %.1f: %.3f s\n", now(), double(clock()) / CLOCKS_PER_SEC);
}

SENNIT_PROGRAM(gather) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join();
  const int root = job.size() - 1;
  job.barrier();
  const double began = now();
  if (job.rank() != root) {
    const std::string bytes(size_of(job.rank()), char(job.rank()));
    job.endpoint().send(Peer(root), job.rank(), bytes).check();
    const Completion sent = poll(job);
    printf("%s at %.1f, after %.1f s: %s\n", sent.status.ok() ? "sent" : "FAILED", now(), now() - began,
           sent.describe().c_str());
  } else {
    printf("the root began at %.1f\n", began);
    std::thread(report_cpu).detach();
    std::vector<std::string> buffers(root);
    for (int posted = 0, done = 0; done < root; ++done) {
      for (; posted < root && posted - done < 32; ++posted) {
        buffers[posted].resize(size_of(posted));
        job.endpoint().receive(kAnyPeer, posted, buffers[posted]).check();
      }
      poll(job);
    }
    printf("root: done after %.1f s\n", now() - began);
  }
  for (;;) poll(job);  // The script ends the job.
}
}  // namespace gather
