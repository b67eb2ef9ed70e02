// A's peer is cut off for good, and A posts an atomic to it. A itself is stopped a second later, and afterwards
// runs undisturbed.     trial SECONDS     how long A is stopped
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <sennit/sennit.hpp>
using namespace sennit;
using namespace std::chrono_literals;

struct Node {
  explicit Node(const char* at) : endpoint(domain, peers, queue, {.address = Address::parse(at)}) {}
  Fabric fabric{Settings{.providers = "udp", .key = "a-key-for-this-trial"}};
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint;
};

static int run(int posted_pipe) {
  Node a("127.0.0.2:7000"), b("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address());
  std::uint64_t counter = 0, before = 0;
  MemoryRegion region(b.domain, bytes_of(counter));
  if (!a.endpoint.async_fetch_add(to_b, region.remote(), 1, before).wait().status.ok()) return 2;
  if (system("nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; "
             "add rule inet t in drop'") != 0)
    return 2;
  const auto posted = std::chrono::steady_clock::now();
  Request add = a.endpoint.async_fetch_add(to_b, region.remote(), 1, before);
  if (write(posted_pipe, "", 1) != 1) return 2;
  const Status status = add.wait(30s).status;
  const double took = std::chrono::duration<double>(std::chrono::steady_clock::now() - posted).count();
  printf("the atomic to a peer that was cut off ended as %s after %.1f s\n", std::string(name(status.code())).c_str(),
         took);
  fflush(stdout);
  _exit(status.ok() ? 2 : took > 10);
}

int main(int, char** argv) {
  int ends[2], status = 0;
  if (pipe(ends) != 0) return 2;
  const pid_t a = fork();
  if (a == 0) _exit(run(ends[1]));
  close(ends[1]);
  if (char byte; read(ends[0], &byte, 1) != 1) return 2;
  sleep(1);
  kill(a, SIGSTOP);
  sleep(atoi(argv[1]));
  kill(a, SIGCONT);
  waitpid(a, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
