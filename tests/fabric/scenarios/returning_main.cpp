// `main` returns with a region open in its stack, and an exit handler tries to read that.
#include "scenario/parts.hpp"

using namespace scenario;

static Endpoint* endpoint;
static Peer self;
static RemoteAddress remote;

int main() {
  std::uint64_t local = 0;
  auto& domain = *new Domain(*new Fabric);
  auto& peers = *new AddressVector(domain);
  endpoint = new Endpoint(domain, peers, *new CompletionQueue(domain));
  self = peers.insert(endpoint->address());
  remote = (new MemoryRegion(domain, bytes_of(local)))->remote();
  return std::atexit([] {
    std::uint64_t word;
    const Completion read = endpoint->async_read(self, remote, bytes_of(word)).wait();
    std::puts(read.describe().c_str());
    flush_and_exit(read.status == Errc::bad_key ? 0 : 1);
  });
}
