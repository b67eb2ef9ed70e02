// A sender has more unmatched tagged messages than the receiver keeps, so it holds the last ones. It also streams small
// untagged messages into the receiver's multi-receive. The receiver then posts a receive for the last tagged message.
// usage: starve PROVIDERS BYTES_OF_EACH_UNTAGGED early|late [control]
// The multi-receive is posted before the holding begins, or after. In the control, nothing is streamed.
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
  explicit Node(const char* providers)
      : fabric([&] {
          Settings settings = Settings::from_environment();
          settings.providers = providers, settings.interface = "127.0.0.1";
          return settings;
        }()) {}
  Fabric fabric;
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint{domain, peers, queue};
};
struct Board {
  Address receiver;
  std::atomic<bool> up, sent;
};

int main(int count, char** words) {
  auto* board = new (mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};
  static char word[64];
  std::array<Completion, 64> done;
  const pid_t sender = fork();
  if (sender == 0) {
    alarm(60);
    while (!board->up) usleep(1000);
    Node node(words[1]);
    const Peer to = node.peers.insert(board->receiver);
    for (int i = 0; i < 29'000; ++i) node.endpoint.send(to, 1, {word, 8}).check();
    node.endpoint.send(to, 2, {word, 8}).check();
    board->sent = true;
    if (count > 4) pause();
    for (const size_t size = atoi(words[2]);; node.queue.poll(done)) {
      while (node.endpoint.inject(to, 0, {word, size}, {.untagged = true}).ok()) continue;
    }
  }
  Node node(words[1]);
  std::vector<char> inbox(256 << 20);
  const auto post_inbox = [&] {
    node.endpoint.receive(kAnyPeer, 0, inbox, {.untagged = true, .multi_min_free = 64}).check();
  };
  const bool early = words[3][0] == 'e';
  if (early) post_inbox();
  board->receiver = node.endpoint.address(), board->up = true;
  long streamed = 0;
  const auto serve = [&] {
    for (const Completion& each : std::span(done).first(node.queue.poll(done))) {
      if (++streamed; each.buffer_released) post_inbox();
    }
  };
  while (!board->sent) serve();
  if (!early) usleep(200'000), post_inbox();
  for (const auto end = Clock::now() + 500ms; Clock::now() < end;) serve();
  if (node.endpoint.statistics().unexpected_held == 0) return kill(sender, SIGKILL), 2;

  streamed = 0;
  const auto start = Clock::now();
  Request wanted = node.endpoint.async_receive(kAnyPeer, 2, word);
  while (!wanted.test() && Clock::now() - start < 15s) serve();
  const double seconds = to_seconds(Clock::now() - start);
  printf("%s: %s after %.3f s, while %ld later messages passed it\n", words[1],
         wanted.test() ? "received" : "still waiting", seconds, streamed);
  fflush(stdout), kill(sender, SIGKILL);
  _exit(seconds > 2);
}
