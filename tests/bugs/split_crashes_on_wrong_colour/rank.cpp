// The others call `split`. Rank 0 holds the key, and hands rank 1 a list of the ranks' colours in which its own is
// wrong.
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

void lie(Job& job, bool wrong) {
  const Address address = collectives_address(job);
  job.close_groups();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue, {.address = address});
  struct Choice {
    int colour, key;
  } own;
  for (Completion got;
       (got = endpoint.async_receive(kAnyPeer, 0, bytes_of(own), {.ignore = ~Tag{0}}).wait(5s)).status !=
       Errc::timed_out;) {
    if (!got.status.ok() || got.size != sizeof own || own.key != 1) continue;
    const std::vector<Choice> all(job.size(), {wrong ? own.colour + 1 : own.colour, 0});
    (void)endpoint.async_send(peers.insert(got.address), got.tag, all, {.data = got.data}).wait(2s);
    sleep(1);
    _exit(0);
  }
}

int main(int, char** words) {
  JoinOptions options;
  options.settings.interface =
      std::atoi(std::getenv("SENNIT_JOB_RANK")) < 2 ? "127.0.0.1" : "127.0.0.2";  // Two machines.
  Job job = Job::join(options);
  job.barrier();
  if (job.rank() == 0) return lie(job, std::string(words[1]) == "wrong"), 0;
  sleep(job.rank() == 1 ? 1 : 3);
  try {
    if (job.rank() == 1) std::printf("returned a group of %d\n", job.world().split(7, job.rank()).size());
  } catch (const Error& error) {
    std::printf("refused: %s\n", error.what());
  }
  std::fflush(stdout);
  _exit(0);
}
