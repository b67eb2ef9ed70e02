// A service opens its endpoint as root, as it must for a port below 1024, and then drops its privileges. A client of
// that same ordinary user, on the same machine and with the same key, sends to it.
// usage: drop [control]     (control: the service drops them before it opens the endpoint)
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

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
  Address service;
  std::atomic<bool> up;
};
constexpr uid_t kNobody = 65534;

int main(int count, char**) {
  auto* board = new (mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};
  int word = 0;
  const pid_t service = fork();
  if (service == 0) {
    alarm(60);
    if (count > 1 && setuid(kNobody) != 0) _exit(2);
    Node node;
    if (setuid(kNobody) != 0) _exit(2);
    board->service = node.endpoint.address(), board->up = true;
    for (;;) (void)node.endpoint.async_receive(kAnyPeer, 1, bytes_of(word)).wait();
  }
  for (int waits = 0; !board->up; usleep(10'000)) {
    if (++waits == 1000) return 2;
  }
  if (setuid(kNobody) != 0) return 2;
  Node node;
  const Peer peer = node.peers.insert(board->service);
  Status status;
  int failed = 0;
  for (int i = 0; i < 3; ++i)
    failed += !(status = node.endpoint.async_send(peer, 1, bytes_of(word)).wait().status).ok();
  printf("%d of 3 sends to a live service with the same key failed; the last: %s\n", failed,
         name(status.code()).data());
  fflush(stdout), kill(service, SIGKILL);
  _exit(failed != 0);
}
