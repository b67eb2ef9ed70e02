// A sender with a deep send queue posts all its small sends, and then takes their completions. The receiver, which has
// the default settings, keeps receives posted. Nothing is paused or lost. usage: deep PROVIDERS COUNT
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

struct Node {
  Node(const char* providers, std::size_t send_queue)
      : fabric([&] {
          Settings settings = Settings::from_environment();
          settings.providers = providers, settings.interface = "127.0.0.1", settings.send_queue = send_queue;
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
  std::atomic<bool> up;
};

int main(int, char** words) {
  auto* board = new (mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};
  const long count = atol(words[2]);
  std::array<Completion, 64> done;
  long word = 0;
  const pid_t receiver = fork();
  if (receiver == 0) {
    alarm(80);
    Node node(words[1], Settings().send_queue);
    board->receiver = node.endpoint.address(), board->up = true;
    for (std::size_t owed = 1000;; owed = node.queue.wait(done)) {
      while (owed-- != 0) node.endpoint.receive(kAnyPeer, 1, bytes_of(word)).check();
    }
  }
  while (!board->up) usleep(1000);
  Node node(words[1], Limits::queue_depth);
  const Peer to = node.peers.insert(board->receiver);
  if (!node.endpoint.async_send(to, 1, bytes_of(word)).wait().status.ok()) return 2;
  Counter sent(node.domain);
  for (long i = 0; i < count; ++i) {
    if (!node.endpoint.send(to, 1, bytes_of(word), {.counter = &sent, .quiet = true}).ok()) return 2;
  }
  const Status status = sent.wait(count, 60s);
  printf("%s: %lu of %ld sends to a healthy peer failed (%s)\n", words[1], sent.errors(), count,
         name(status.code()).data());
  fflush(stdout), kill(receiver, SIGKILL);
  _exit(!status.ok());
}
