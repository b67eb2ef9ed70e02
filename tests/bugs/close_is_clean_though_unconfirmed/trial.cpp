// B receives a message, but nothing that B sends reaches A any more. B closes. A never learns of the delivery.
//   trial SECONDS     how long B may linger; 10 is the default of `close`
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

int main(int, char** argv) {
  Node a("127.0.0.2:7000"), b("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address());
  std::uint64_t sent = 1, got = 0;
  Request first = b.endpoint.async_receive(kAnyPeer, 1, bytes_of(got));
  if (!a.endpoint.async_send(to_b, 1, bytes_of(sent)).wait().status.ok()) return 2;
  usleep(100000);
  if (system("nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; "
             "add rule inet t in ip saddr 127.0.0.3 drop'") != 0)
    return 2;

  Request send = a.endpoint.async_send(to_b, 2, bytes_of(sent));
  if (!b.endpoint.async_receive(kAnyPeer, 2, bytes_of(got)).wait(5s).status.ok()) return 2;
  const CloseReport report = b.endpoint.close(std::chrono::seconds(atoi(argv[1])));
  const Status status = send.wait(15s).status;
  printf("A's send, which B had received, ended as %s; B's close reported unconfirmed_peers = %lu, clean() = %s\n",
         std::string(name(status.code())).c_str(), report.unconfirmed_peers, report.clean() ? "true" : "false");
  return status.ok() ? 2 : report.clean();
}
