#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <sennit/sennit.hpp>

using namespace sennit;
using namespace std::chrono_literals;

struct Card {
  Address address;
  RegionKey key;
  pid_t process;
};

int main(int, char** words) {
  const std::string sleepers_file = words[1] + std::string(".pid"), cards_file = words[1] + std::string(".card");
  Job job = Job::join({.survive = true});
  // The job's own endpoint would race with the news of the write-off. One with its incarnation stands in for it.
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint own(job.domain(), peers, queue, {.incarnation = job.rank() == 2 ? job.endpoint().incarnation() : 0});
  const auto recover_from = [&](int rank, Duration wait) {
    (void)job.endpoint().async_receive(Peer(rank), 0, {}).wait();
    job.recover({.wait_for_replacements = wait});
  };

  if (job.epoch() != 0) {
    static volatile sig_atomic_t answer = 0;
    for (const int number : {SIGUSR1, SIGUSR2}) signal(number, [](int which) { answer = which; });
    std::uint64_t cell = 0;
    MemoryRegion region(job.domain(), bytes_of(cell));
    const Card mine{own.address(), region.key(), getpid()};
    std::ofstream(cards_file).write(reinterpret_cast<const char*>(&mine), sizeof mine);
    pid_t sleeper = 0;
    if (!(std::ifstream(sleepers_file) >> sleeper)) return 2;
    kill(sleeper, SIGCONT);
    while (answer == 0) usleep(10'000);
    printf("the cell holds %lu, and the write ended as %s\n", cell,
           answer == SIGUSR1 ? "written_off" : "something else");
    fflush(stdout);
  } else if (job.rank() == 2) {
    std::ofstream(sleepers_file) << getpid();
    sleep(1);  // The others have joined by then.
    raise(SIGSTOP);
    Card card;
    std::ifstream(cards_file).read(reinterpret_cast<char*>(&card), sizeof card);
    const std::uint64_t one = 1;
    const Errc end = own.async_write(peers.insert(card.address), {card.key}, bytes_of(one)).wait().status.code();
    kill(card.process, end == Errc::written_off ? SIGUSR1 : SIGUSR2);
    _exit(0);
  } else {
    recover_from(2, 0s);
    if (job.rank() == 1) raise(SIGKILL);
    recover_from(1, kForever);
  }
  job.finish();
}
