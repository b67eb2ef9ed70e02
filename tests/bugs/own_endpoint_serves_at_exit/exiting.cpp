// Rank 1 has a job and an endpoint of its own, with a region and a receive in static vectors. It calls `exit`, which
// destroys those vectors and then closes the job. A second later rank 0 reads that region and sends to that receive.
// With the argument "job" both are on the job's endpoint, which is the control.
#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;

static std::vector<std::uint64_t> table(8, 42), inbox(8);

int main(int, char** arguments) {
  const bool of_job = std::string(arguments[1]) == "job";
  Job job = Job::join();
  Fabric fabric(job.settings());
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint own(domain, peers, queue);
  Endpoint& endpoint = of_job ? job.endpoint() : own;
  const MemoryRegion region(of_job ? job.domain() : domain, table);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const Address address = job.all_gather(own.address())[1];

  if (job.rank() == 1) {
    endpoint.receive(kAnyPeer, 1, inbox).check();
    job.endpoint().inject(Peer(0), 2, bytes_of(remote)).check();  // It is not received yet, so the exit lingers.
    job.barrier();
    std::exit(0);
  }
  const Peer owner = of_job ? Peer(1) : peers.insert(address);
  job.barrier();
  sleep(1);
  std::uint64_t value = 0;
  const bool read = endpoint.async_read(owner, remote, bytes_of(value)).wait().status.ok();
  const bool sent = endpoint.async_send(owner, 1, table).wait().status.ok();
  RemoteAddress last;
  job.endpoint().async_receive(Peer(1), 2, bytes_of(last)).wait();
  std::printf(
      "%s: a second after `exit`, a read %s with %#lx (the table held 0x2a), and a send into a freed buffer %s\n",
      (read && value != 42) || sent ? "WRONG" : "right", read ? "succeeded" : "failed", value,
      sent ? "succeeded" : "failed");
}
