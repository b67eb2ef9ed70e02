// The main thread only flushes, and has been in a collective. A worker that injects for itself flushes before it.
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;

int main() {
  Job job = Job::join();
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue);
  for (const Address& address : job.all_gather(endpoint.address())) peers.insert(address);
  job.world().barrier();
  bool right = true;
  if (job.rank() == 0) {
    std::thread([&] { endpoint.inject(Peer(1), 1, {}).check(), endpoint.give_up(Peer(1)); }).join();
    std::thread([&] {
      const Request receive = endpoint.async_receive(Peer(0), 1, Bytes());
      endpoint.inject(Peer(0), 1, {}).check();
      right = !endpoint.flush().ok();
    }).join();
    right = right && !endpoint.flush().ok();
    std::puts(right ? "the loss is reported" : "WRONG: a flush succeeds for a lost inject");
  }
  job.barrier();
  return right ? 0 : 1;
}
