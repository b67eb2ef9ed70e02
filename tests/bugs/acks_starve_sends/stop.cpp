// A producer keeps 8,192 small operations under way, and computes for a microsecond as each completes. It goes on until
// its consumer tells it to stop, by one message for which the receive is posted. Both are on one machine.
// usage: stop send|atomic WINDOW
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Node {
  Fabric fabric{[] {
    Settings settings = Settings::from_environment();
    settings.interface = "127.0.0.1";
    return settings;
  }()};
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint{domain, peers, queue};
};
struct Board {
  Address consumer, producer;
  RemoteAddress sum;
  std::atomic<int> up;
  std::atomic<long> completed;
}* board;
constexpr Tag kItem = 1, kStop = 2;
constexpr int kTrials = 10;
std::array<Completion, 64> done;
std::uint64_t item, stop;

void produce(bool atomics, int window) {
  while (board->up < 1) usleep(1000);
  Node node;
  const Peer consumer = node.peers.insert(board->consumer);
  board->producer = node.endpoint.address(), board->up = 2;
  for (int i = 0; i < kTrials; ++i) node.endpoint.receive(consumer, kStop, bytes_of(stop), {.quiet = true}).check();
  for (int pending = 0;;) {
    for (; pending < window; ++pending) {
      (atomics ? node.endpoint.fetch_add(consumer, board->sum, 1, item)
               : node.endpoint.send(consumer, kItem, bytes_of(item)))
          .check();
    }
    for (std::size_t count = node.queue.wait(done); count != 0; --count, --pending, ++board->completed) {
      for (const auto end = Clock::now() + 1us; Clock::now() < end;) continue;
    }
  }
}

int main(int, char** words) {
  board = new (mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};
  const pid_t child = fork();
  if (child == 0) alarm(60), produce(words[1][0] == 'a', atoi(words[2]));
  Node node;
  std::uint64_t sum = 0;
  const MemoryRegion region(node.domain, bytes_of(sum));
  board->consumer = node.endpoint.address(), board->sum = region.remote(), board->up = 1;
  while (board->up < 2) usleep(1000);
  const Peer producer = node.peers.insert(board->producer);
  const auto post = [&](std::size_t count) {
    while (count-- != 0) node.endpoint.receive(producer, kItem, bytes_of(item)).check();
  };
  post(1000);

  double longest = 0;
  long meanwhile = 0;
  for (int trial = 0; trial < kTrials && longest < 2; ++trial) {
    for (const auto end = Clock::now() + 200ms; Clock::now() < end;) post(node.queue.poll(done));
    const auto start = Clock::now();
    const long before = board->completed;
    Request told = node.endpoint.async_send(producer, kStop, bytes_of(stop));
    while (!told.test() && Clock::now() - start < 15s) post(node.queue.poll(done));
    if (const double waited = to_seconds(Clock::now() - start); waited > longest)
      longest = waited, meanwhile = board->completed - before;
    told.detach();
  }
  printf("a send of 8 bytes waited %.3f s%s, while %ld %ss came the other way\n", longest,
         longest >= 15 ? " and had not left" : "", meanwhile, words[1]);
  fflush(stdout), kill(child, SIGKILL);
  _exit(board->completed == 0 ? 2 : longest >= 2);
}
