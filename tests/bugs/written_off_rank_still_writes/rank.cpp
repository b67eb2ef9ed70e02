#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;
using namespace std::chrono_literals;

struct Card {
  Address address;
  RegionKey key;
  pid_t process;
};

int main() {
  Job job = Job::join({.survive = true});
  // The job's own endpoint would race with the news of the write-off. One with its incarnation stands in for it.
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint own(job.domain(), peers, queue, {.incarnation = job.rank() == 2 ? job.endpoint().incarnation() : 0});
  std::uint64_t cell = 0;
  MemoryRegion region(job.domain(), bytes_of(cell));
  const Card mine{own.address(), region.key(), getpid()};
  Card cards[3];
  job.world().all_gather(std::span(&mine, 1), std::span(cards));

  if (job.rank() == 2) {
    sleep(1);  // The others have left the collective by then.
    raise(SIGSTOP);
    const std::uint64_t one = 1;
    const Errc end =
        own.async_write(peers.insert(cards[0].address), {cards[0].key}, bytes_of(one)).wait().status.code();
    kill(cards[0].process, end == Errc::written_off ? SIGUSR1 : SIGUSR2);
    _exit(0);
  }
  static volatile sig_atomic_t answer = 0;
  for (const int number : {SIGUSR1, SIGUSR2}) signal(number, [](int which) { answer = which; });
  (void)job.endpoint().async_receive(Peer(2), 0, {}).wait();
  job.recover({.wait_for_replacements = 0s});
  if (job.rank() == 0) {
    kill(cards[2].process, SIGCONT);
    while (answer == 0) usleep(10'000);
    printf("the cell holds %lu, and the write ended as %s\n", cell,
           answer == SIGUSR1 ? "written_off" : "something else");
    fflush(stdout);
  }
  job.finish();
}
