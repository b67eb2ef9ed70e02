// A reads from B during a partition. After 7.5 s the partition turns into a black hole for B's packets over 400 bytes,
// so the read's data still cannot come. Then B has something to say to A.
//   trial          B speaks
//   trial control  B stays quiet
#include <unistd.h>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>
using namespace sennit;
using namespace std::chrono_literals;

static void nft(const std::string& rules) {
  if (system(("nft '" + rules + "'").c_str()) != 0) exit(2);
}
struct Node {
  explicit Node(const char* at) : endpoint(domain, peers, queue, {.address = Address::parse(at)}) {}
  Fabric fabric{Settings{.providers = "udp", .key = "a-key-for-this-trial"}};
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint;
};

int main(int argc, char**) {
  Node a("127.0.0.2:7000"), b("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address()), to_a = b.peers.insert(a.endpoint.address());
  std::vector<char> source(65536), copy(65536);
  MemoryRegion region(b.domain, source);
  nft("add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in drop");

  const auto posted = std::chrono::steady_clock::now();
  Request read = a.endpoint.async_read(to_b, region.remote(), copy);
  std::this_thread::sleep_for(7500ms);
  nft("flush chain inet t in; add rule inet t in ip saddr 127.0.0.3 meta length > 400 drop");
  if (argc == 1) b.endpoint.inject(to_a, 1, std::span(source).first(4096)).check();
  const Status status = read.wait(30s).status;
  const double took = std::chrono::duration<double>(std::chrono::steady_clock::now() - posted).count();
  printf("the read, whose data could at no time have come, ended as %s after %.1f s\n",
         std::string(name(status.code())).c_str(), took);
  fflush(stdout);
  _exit(status.ok() ? 2 : took > 10);
}
