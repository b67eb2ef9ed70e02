// exiting CASE. Rank 1 exits, and frees nothing. Its exit handler still needs rank 0, which acts after half of the peer
// timeout, or later.
//
// joins      the handler joins a thread that has long been waiting for a message
// elsewhere  it waits in a barrier, before which rank 0 reads a region and fills a receive of another domain
// closed     it sleeps while rank 0 injects a message and exits, and then waits for that message
// idle       it sleeps while a message arrives, and must use next to no processor time
// flag       it sleeps while rank 0 writes data, and then waits for the write of the flag that follows
// fence      the same, with a fenced message as the flag
// late_fence the same, and that is posted when the write has long been answered
#include <unistd.h>

#include <cstdio>
#include <ctime>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

struct Shared {
  std::uint64_t data = 0, flag = 0;
};

static std::string kind;
static Job* job;
static Shared shared;
static std::uint64_t message;
static Request* receive;
static std::thread* worker;

static void say(bool right, const char* what) { std::printf("%s: %s\n", right ? "right" : "WRONG", what); }

static void handle_exit() {
  if (kind == "joins") worker->join();
  if (kind == "elsewhere") job->barrier();
  if (kind == "closed") sleep(18);
  if (kind == "idle") {
    sleep(7);
    const std::clock_t before = std::clock();
    sleep(2);
    say(std::clock() - before < CLOCKS_PER_SEC / 10, "the processor time of two idle seconds");
  }
  if (kind == "flag" || kind.ends_with("fence")) {
    sleep(7);
    const bool flagged = receive->wait(4s).status.ok() || shared.flag != 0;
    return say(!flagged || shared.data == 7, flagged ? "the flag has come" : "no flag has come");
  }
  const Completion received = receive->wait(5s);
  say(received.status.ok() && message == 7, received.describe().c_str());
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  kind = arguments[1];
  job = new Job(Job::join());
  const auto other = Peer(1 - job->rank());
  Domain* domain = &job->domain();
  Endpoint* endpoint = &job->endpoint();
  if (kind == "elsewhere" || kind == "closed") {
    domain = new Domain(*new Fabric);
    auto& peers = *new AddressVector(*domain);
    endpoint = new Endpoint(*domain, peers, *new CompletionQueue(*domain));
    for (const Address& address : job->all_gather(endpoint->address())) peers.insert(address);
  }
  RemoteAddress remote = job->all_gather((new MemoryRegion(*domain, bytes_of(shared)))->remote())[1];
  if (job->rank() == 1) receive = new Request(endpoint->async_receive(other, 1, bytes_of(message)));
  job->barrier();

  if (job->rank() == 1) {
    if (kind == "joins") {
      worker = new std::thread([] { receive->wait(); });
      for (int i = 0; i < 5; ++i) usleep(50'000), domain->progress();
    }
    usleep(50'000);
    return std::atexit(handle_exit);
  }
  static const std::uint64_t seven = 7;
  sleep(6);
  if (kind == "flag" || kind.ends_with("fence")) {
    Request data = endpoint->async_write(other, remote, bytes_of(seven));
    remote.offset += offsetof(Shared, flag);
    if (kind != "fence") sleep(3);
    if (kind == "flag") return endpoint->async_write(other, remote, bytes_of(seven)).wait(), 0;
    return endpoint->async_send(other, 1, bytes_of(seven), {.fence = true}).wait(), 0;
  }
  if (kind == "closed") return endpoint->inject(other, 1, bytes_of(seven)).check(), endpoint->close(), 0;
  if (kind == "elsewhere") say(endpoint->async_read(other, remote, bytes_of(shared)).wait().status.ok(), "the read");
  say(endpoint->async_send(other, 1, bytes_of(seven)).wait(15s).status.ok(), "the send");
  if (kind == "elsewhere") job->barrier();
}
