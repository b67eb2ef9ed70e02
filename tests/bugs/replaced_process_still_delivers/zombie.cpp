// A worker is paused. The server gives it up, a replacement starts at another port, and the server says so with
// AddressVector::restarted. Then the old worker wakes, sees its operations fail, and simply tries them again.
// usage: zombie PROVIDERS [control]     (control: the old worker is killed, and not woken)
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

struct Node {
  explicit Node(const char* providers)
      : fabric([&] {
          Settings settings;
          settings.providers = providers, settings.interface = "127.0.0.1", settings.key = "a-key-for-these-trials";
          return settings;
        }()) {}
  Fabric fabric;
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint{domain, peers, queue};
};
struct Board {
  Address server, worker[2];
  RemoteAddress counter;
  std::atomic<int> server_up, worker_up[2], go_on;
}* board;

// Each life says hello (tag 1). The old one then goes on with a result (tag 2) and an atomic, trying each up to 3
// times.
pid_t start_worker(const char* providers, int life) {
  if (const pid_t child = fork()) return child;
  while (!board->server_up || (life == 1 && board->go_on < 1)) usleep(1000);
  Node node(providers);
  const Peer server = node.peers.insert(board->server);
  board->worker[life] = node.endpoint.address();
  board->worker_up[life] = 1;
  (void)node.endpoint.async_send(server, 1, bytes_of(life)).wait();
  while (life == 1 || board->go_on < 2) usleep(1000);
  std::uint64_t before = 0;
  for (int i = 0; i < 3 && !node.endpoint.async_fetch_add(server, board->counter, 1, before).wait().status.ok();) ++i;
  for (int i = 0; i < 3 && !node.endpoint.async_send(server, 2, bytes_of(life)).wait().status.ok();) ++i;
  pause();
  _exit(0);
}

int main(int count, char** words) {
  board = new (mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};
  const pid_t old_life = start_worker(words[1], 0), new_life = start_worker(words[1], 1);
  const auto finish = [&](int code) {
    kill(old_life, SIGKILL), kill(new_life, SIGKILL);
    fflush(stdout);
    _exit(code);
  };
  Node node(words[1]);
  std::atomic<std::uint64_t> counter = 0;
  MemoryRegion region(node.domain, {&counter, sizeof counter});
  board->server = node.endpoint.address(), board->counter = region.remote(), board->server_up = 1;
  while (!board->worker_up[0]) usleep(1000);
  const Peer worker = node.peers.insert(board->worker[0]);
  int life = -1;
  if (!node.endpoint.async_receive(worker, 1, bytes_of(life)).wait(5s).status.ok()) finish(2);
  usleep(100'000);

  kill(old_life, SIGSTOP);
  if (node.endpoint.async_receive(worker, 2, bytes_of(life)).wait(12s).status != Errc::peer_unreachable) finish(2);
  board->go_on = 1;
  while (!board->worker_up[1]) usleep(1000);
  if (!node.peers.restarted(worker, board->worker[1]).ok()) finish(2);
  if (!node.endpoint.async_receive(worker, 1, bytes_of(life)).wait(5s).status.ok() || life != 1) finish(2);

  // The old life has been given up, `restarted` has returned, and the new life has been met.
  board->go_on = 2;
  kill(old_life, count > 2 ? SIGKILL : SIGCONT);
  Request result = node.endpoint.async_receive(kAnyPeer, 2, bytes_of(life));
  const bool delivered = result.wait(4s).status.ok() && life == 0;
  printf("%s: after restarted(), the old life's message was %sdelivered, and its atomic was %sapplied\n", words[1],
         delivered ? "" : "not ", counter != 0 ? "" : "not ");
  finish(delivered || counter != 0);
}
