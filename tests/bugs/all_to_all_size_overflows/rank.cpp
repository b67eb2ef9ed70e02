// Ranks 0 and 2 call all_to_all. Rank 1 holds the key, and answers rank 0's message with the size of a bundle by an
// absurd one.
#include <sennit/job.hpp>
#include <sennit/sennit.hpp>

#include <netinet/in.h>
#include <unistd.h>

#include <cstdio>
#include <string>

using namespace sennit;
using namespace std::chrono_literals;

/// The address of the job's second endpoint, which the collectives use: this process's other UDP socket.
Address collectives_address(Job& job) {
  for (int descriptor = 3;; ++descriptor) {
    sockaddr_in name{};
    socklen_t size = sizeof name;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0 || name.sin_family != AF_INET) continue;
    if (ntohs(name.sin_port) != job.endpoint().address().port)
      return {job.endpoint().address().ip, ntohs(name.sin_port)};
  }
}

void lie(Job& job, bool absurd) {
  const Address address = collectives_address(job);
  job.close_groups();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue, {.address = address});
  std::uint64_t size = 0;
  for (Completion got;
       (got = endpoint.async_receive(kAnyPeer, 0, bytes_of(size), {.ignore = ~Tag{0}}).wait(5s)).status !=
       Errc::timed_out;) {
    if (!got.status.ok() || got.size != sizeof size || (got.tag & 0xff) != 2) continue;
    // Rank 0 keeps the blocks for itself and for rank 2, or one of them. Either way this makes the sum wrap to nothing.
    size = absurd ? size - 3 * 2016 : 2016;
    (void)endpoint.async_send(peers.insert(got.address), got.tag, bytes_of(size), {.data = got.data}).wait(2s);
    sleep(1);
    _exit(0);
  }
}

int main(int, char** words) {
  JoinOptions options;
  options.settings.interface =
      std::string(std::getenv("SENNIT_JOB_RANK")) == "2" ? "127.0.0.2" : "127.0.0.1";  // Two machines.
  Job job = Job::join(options);
  job.barrier();
  if (job.rank() == 1) return lie(job, std::string(words[1]) == "absurd"), 0;
  sleep(1);
  try {
    std::vector<char> in(3 * 2000), out(3 * 2000);
    job.world().all_to_all(in, out);
  } catch (const Error& error) {
    if (job.rank() == 0) std::printf("refused: %s\n", error.what());
  }
}
