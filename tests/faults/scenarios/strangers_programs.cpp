#include "scenario/parts.hpp"

using namespace scenario;

// Rank 1 gives its port up to an endpoint that has the job's key, and is no rank. Rank 0 then sends to rank 1.
SENNIT_PROGRAM(stranger_at_ranks_port) {
  Job job = Job::join();
  int value = 0;
  if (job.rank() == 0) {
    job.barrier();
    verdict(!job.endpoint().async_send(Peer(1), 1, bytes_of(value)).wait().status.ok(), "the send fails");
    job.barrier();
    return 0;
  }
  const Address address = job.endpoint().address();
  job.endpoint().abort();
  Node stranger(job.settings(), {.address = address});
  const Request receive = stranger.endpoint.async_receive(kAnyPeer, 1, bytes_of(value));
  job.barrier();
  job.barrier();
  return 0;
}
