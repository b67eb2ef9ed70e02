// A thread forks. In the child it opens a domain, starts another thread, and ends. That one posts a large send, and
// stays out of the library for longer than an exit would hold the domain.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

static void send_and_receive_late(Domain& domain) {
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint sender(domain, peers, queue), receiver(domain, peers, queue);
  const Peer to = peers.insert(receiver.address());
  std::vector<char> sent(4 << 20, 7), got(sent.size());
  const Request send = sender.async_send(to, 1, sent);
  sleep(8);
  const Completion received = receiver.async_receive(kAnyPeer, 1, got).wait(10s);
  std::puts(received.describe().c_str());
  std::fflush(stdout);
  _exit(received.status.ok() && got == sent ? 0 : 1);
}

int main() {
  int status = 1;
  std::thread([&] {
    if (fork() != 0) return (void)wait(&status);
    std::thread(send_and_receive_late, std::ref(*new Domain(*new Fabric))).detach();
    sleep(1);
  }).join();
  return status == 0 ? 0 : 1;
}
