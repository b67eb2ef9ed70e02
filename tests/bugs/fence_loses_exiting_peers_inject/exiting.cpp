// exiting CASE. Rank 1 injects a message and exits, with a handler that sleeps. Once it refuses reads,
// rank 0 writes to it, sends a fenced message and another, and only then receives the inject.
//
// fence       the fence is posted with the write
// late_fence  it is posted when the write has been answered
// killed      the same; rank 1 is then killed, and rank 0 must learn of that although it only posts
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>

using namespace sennit;
using namespace std::chrono_literals;

static const std::uint64_t seven = 7;
static std::uint64_t data, message;

static void say(bool right, const char* what) { std::printf("%s: %s\n", right ? "right" : "WRONG", what); }

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string kind = arguments[1];
  Job& job = *new Job(Job::join());
  const auto other = Peer(1 - job.rank());
  auto& domain = *new Domain(*new Fabric);
  auto& peers = *new AddressVector(domain);
  auto& endpoint = *new Endpoint(domain, peers, *new CompletionQueue(domain));
  for (const Address& address : job.all_gather(endpoint.address())) peers.insert(address);
  const RemoteAddress remote = job.all_gather((new MemoryRegion(domain, bytes_of(data)))->remote())[1];
  const pid_t exiting = job.all_gather(getpid())[1];
  if (job.rank() == 1) {
    endpoint.inject(other, 2, bytes_of(seven)).check();
    return std::atexit([] { sleep(15); });
  }
  while (endpoint.async_read(other, remote, bytes_of(data)).wait().status.ok()) usleep(10'000);
  Request write = endpoint.async_write(other, remote, bytes_of(seven));
  if (kind != "fence") write.wait();
  say(endpoint.async_send(other, 1, bytes_of(seven), {.fence = true}).wait(5s).status == Errc::canceled, "the fence");
  const Completion received = endpoint.async_receive(other, 2, bytes_of(message)).wait(5s);
  say(received.status.ok() && message == 7, received.describe().c_str());
  say(endpoint.inject(other, 1, bytes_of(seven)) == Errc::canceled, "what follows the fence");
  if (kind != "killed") return 0;
  kill(exiting, SIGKILL);
  Status status = Errc::canceled;
  for (int i = 0; i < 150 && status == Errc::canceled; ++i, usleep(100'000))
    status = endpoint.async_write(other, remote, bytes_of(seven)).wait().status;
  say(is_peer_failure(status.code()), "the news of the death");
}
