// `node target` holds one word of memory, and prints it on request. `node VALUE KEY INCARNATION` writes it, as its
// first contact.
#include <sennit/sennit.hpp>

#include <iostream>
#include <string>

using namespace sennit;

int main(int count, char** words) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const Address target = *Address::parse("127.0.0.1:7000");
  if (count == 2) {
    std::uint64_t cell = 0;
    Endpoint endpoint(domain, peers, queue, {.address = target});
    MemoryRegion region(domain, bytes_of(cell));
    std::cout << std::uint64_t(region.key()) << ' ' << endpoint.incarnation() << std::endl;
    for (std::string line; std::getline(std::cin, line);)
      std::cout << *static_cast<volatile std::uint64_t*>(&cell) << std::endl;
    return 0;
  }
  const std::uint64_t value = std::stoull(words[1]);
  Endpoint endpoint(domain, peers, queue);
  const Peer peer = peers.insert(target, std::stoull(words[3]));  // As in a Job, and in the libfabric plug-in.
  std::cout << name(
                   endpoint.async_write(peer, {RegionKey{std::stoull(words[2])}}, bytes_of(value)).wait().status.code())
            << std::endl;
}
