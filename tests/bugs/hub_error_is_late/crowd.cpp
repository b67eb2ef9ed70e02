// crowd hub ADDRESS: an endpoint that waits.
// crowd waiters HUB COUNT: so many endpoints of one machine meet the hub, and each then waits for it in a receive.
// The first prints its port, and then how long after the next line of input its receive fails.
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const Address hub = *Address::parse(arguments[2]);
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  int word = 0;
  if (std::string(arguments[1]) == "hub") {
    Endpoint endpoint(domain, peers, queue, {.address = hub});
    while (endpoint.async_receive(kAnyPeer, 1, bytes_of(word)).wait().status.ok()) {
    }
    return 2;
  }
  const Peer peer = peers.insert(hub);
  std::vector<Endpoint> endpoints;
  for (int count = std::atoi(arguments[3]); count != 0; --count) {
    endpoints.emplace_back(domain, peers, queue).async_send(peer, 1, bytes_of(word)).wait().check();
  }
  // Once more, so that all hear how many peers the hub has now.
  for (Endpoint& endpoint : endpoints) endpoint.async_send(peer, 1, bytes_of(word)).wait().check();
  for (Endpoint& endpoint : endpoints) endpoint.receive(peer, 2, bytes_of(word), {.context = &endpoint}).check();
  if (queue.next(2s)) return 2;
  endpoints[0].async_send(peer, 1, bytes_of(word)).wait().check();
  std::printf("%d\n", endpoints[0].address().port);
  std::fflush(stdout);
  std::getchar();
  const auto began = std::chrono::steady_clock::now();
  const auto done = queue.next(60s);
  if (done && done->context != &endpoints[0]) return 2;
  std::printf("%.1f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  std::fflush(stdout);
  _exit(0);
}
