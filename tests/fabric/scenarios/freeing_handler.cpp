// freeing_handler ENDING SECONDS. Rank 1 has a region and a receive in vectors. It exits, which destroys those, and a
// handler then takes so many seconds. Meanwhile rank 0 reads that region and sends to that receive.
//
//   exit, thread   the vectors are static, and the main thread or another calls `exit`
//   return         they are locals of `main`, which returns
//   barrier        the control: they are never freed, the region owns its memory, and the handler waits for rank 0,
//                  whose operations must succeed
#include "scenario/parts.hpp"

using namespace scenario;

using Words = std::vector<std::uint64_t>;

static Job* job;
static MemoryRegion* region;
static int seconds;
static bool is_control;

// It is destroyed after the vectors.
static struct Slow {
  ~Slow() {
    if (job->rank() == 0) return;
    sleep(seconds);
    if (is_control) job->barrier();
  }
} slow;
static Words statics(16, 42);

int main(int, char** arguments) {
  const std::string ending = arguments[1];
  seconds = std::atoi(arguments[2]);
  is_control = ending == "barrier";
  job = new Job(Job::join());
  Words locals = statics;
  const std::span words(ending == "return" ? locals : is_control ? *new Words(statics) : statics);
  Endpoint& endpoint = job->endpoint();
  region = new MemoryRegion(is_control ? job->domain().allocate(words.first(8).size_bytes())
                                       : MemoryRegion(job->domain(), words.first(8)));
  if (is_control) std::ranges::fill(region->as<std::uint64_t>(), 42);
  const RemoteAddress remote = job->all_gather(region->remote())[1];

  if (job->rank() == 1) {
    endpoint.receive(kAnyPeer, 1, words.last(8)).check();
    endpoint.inject(Peer(0), 2, bytes_of(remote)).check();
    job->barrier();
    if (ending == "thread") std::thread([] { std::exit(0); }).join();
    if (ending != "return") std::exit(0);
    return 0;
  }
  job->barrier();
  usleep(seconds * 1'000'000 - 400'000);
  std::uint64_t value = 0;
  Request send = endpoint.async_send(Peer(1), 1, words.last(8));
  const bool read = endpoint.async_read(Peer(1), remote, bytes_of(value)).wait().status.ok();
  const bool sent = send.wait().status.ok();
  RemoteAddress last;
  const bool injected = endpoint.async_receive(Peer(1), 2, bytes_of(last)).wait().status.ok();
  if (is_control) job->barrier();
  const bool right = injected && (is_control ? read && value == 42 && sent : (!read || value == 42) && !sent);
  std::printf("%s: %s: a read %s with %#lx (the table held 0x2a), a send %s, and the last inject %s\n",
              right ? "right" : "WRONG", ending.c_str(), read ? "succeeded" : "failed", value,
              sent ? "succeeded" : "failed", injected ? "arrived" : "was lost");
}
