// exiting MEMORY CALLER SECONDS. Rank 1 exits with a region, receives and a send pending, and a handler then takes so
// many seconds. Shortly before those are over, rank 0 uses all of them.
//
// MEMORY  freed               static vectors hold them, which are destroyed before the handler runs
//         freed_early         the same, but the vectors and the handler are younger than the job and the region
//         region_freed_early  the same, but they are older than the region
//         collective          as `freed`, and an all-reduce is under way in one of the vectors
//         lent                as `freed`, and a send has matched while rank 0 is stopped
//         needed              they are never freed, and the handler then waits for its receives and for rank 0
//         needed_by_sleeper   the same, but it first sleeps on the queue's descriptor
// CALLER  main, signal        `exit` is called by the main thread, or by a signal handler
//         worker, stranger    it is called by another thread, which has or has never called the library
//         libc                a stranger has the C library call it
#include <err.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using Words = std::vector<std::uint64_t>;

constexpr Tag kSmall = 1, kLarge = 2, kFromExiting = 3, kLastWords = 4;
constexpr std::size_t kLargeWords = 1 << 18;
constexpr int kWarmUps = 3;

struct Memory {
  Words table = Words(8, 42), small = Words(8), large = Words(kLargeWords), outgoing = Words(kLargeWords, 42),
        lent = Words(8192, 42);
  ~Memory() {
    for (Words* words : {&table, &small, &large, &outgoing, &lent}) explicit_bzero(words->data(), words->size() * 8);
  }
};

static Job* job;
static const Memory* needed;
static int seconds;
static pid_t stopped;
static bool sleeps_on_descriptor;

static bool holds(const Words& words, std::uint64_t value) {
  return std::ranges::count(words, value) == std::ssize(words);
}

static void handle_exit() {
  if (job->rank() == 0) return;
  if (stopped != 0) kill(stopped, SIGCONT);
  sleep(seconds);
  if (needed == nullptr) return;
  for (int received = 0; received < 2;) {
    pollfd readable{job->queue().descriptor(), POLLIN, 0};
    if (sleeps_on_descriptor) poll(&readable, 1, -1);
    const auto completion = job->queue().next(sleeps_on_descriptor ? Duration::zero() : kForever);
    if (completion && !completion->status.ok()) std::printf("WRONG: %s\n", completion->describe().c_str());
    received += completion.has_value();
  }
  if (!holds(needed->small, 7) || !holds(needed->large, 7)) std::puts("WRONG: the handler lacks its messages");
  job->barrier();
}

static Memory& memory_after_handler() {
  std::atexit(handle_exit);
  static Memory memory;
  return memory;
}

static void exit_from(const std::string& caller) {
  if (caller == "main") std::exit(0);
  if (caller == "signal") std::signal(SIGUSR1, [](int) { std::exit(0); }), std::raise(SIGUSR1);
  std::thread([&] {
    if (caller == "worker") job->domain().progress();
    if (caller == "libc") errx(0, "leaving");
    std::exit(0);
  }).join();
}

static const char* ending(bool ok) { return ok ? "succeeded" : "failed"; }

static void reduce(Memory& memory) {
  if (job->rank() == 1) {
    job->world().async_all_reduce(memory.outgoing, memory.large, ReduceOp::sum).detach();
    std::exit(0);
  }
  usleep(seconds * 1'000'000 - 1'000'000);
  const bool ok = job->world().async_all_reduce(memory.outgoing, memory.large, ReduceOp::sum).wait().status.ok();
  std::printf("%s: the all-reduce %s\n", !ok || holds(memory.large, 84) ? "right" : "WRONG", ending(ok));
}

// In shared memory the receiver would read the vector by itself.
static void lend(Memory& memory, const std::string& caller) {
  Endpoint& endpoint = job->endpoint();
  const pid_t receiver = job->all_gather(getpid())[0];
  Words& words = memory.lent;
  if (job->rank() == 1) {
    for (int i = 0; i < kWarmUps; ++i) endpoint.async_send(Peer(0), kLarge, words).wait().status.check();
    usleep(100'000);
    kill(receiver, SIGSTOP);
    usleep(100'000);
    endpoint.send(Peer(0), kLarge, words).check();
    stopped = receiver;
    exit_from(caller);
  }
  Status status;
  for (int i = 0; i <= kWarmUps; ++i) status = endpoint.async_receive(Peer(1), kLarge, words).wait().status;
  std::printf("%s: the receive %s\n", !status.ok() || holds(words, 42) ? "right" : "WRONG", ending(status.ok()));
}

int main(int, char** arguments) {
  const std::string kind = arguments[1], caller = arguments[2];
  seconds = std::atoi(arguments[3]);
  sleeps_on_descriptor = kind == "needed_by_sleeper";
  Memory* memory = kind.ends_with("early") ? nullptr : &memory_after_handler();
  job = new Job(Job::join());
  if (kind.starts_with("needed")) needed = memory = new Memory;
  if (kind == "region_freed_early") memory = &memory_after_handler();
  const auto* region = new MemoryRegion(job->domain(), (memory ? memory : new Memory)->table);
  if (memory == nullptr) memory = &memory_after_handler();
  const RemoteAddress remote = job->all_gather(region->remote())[1];
  Endpoint& endpoint = job->endpoint();
  if (kind == "lent") return lend(*memory, caller), 0;
  if (kind == "collective") return reduce(*memory), 0;

  if (job->rank() == 1) {
    endpoint.receive(Peer(0), kSmall, memory->small).check();
    endpoint.receive(kAnyPeer, kLarge, memory->large).check();
    if (!needed) endpoint.send(Peer(0), kFromExiting, memory->outgoing).check();
    endpoint.inject(Peer(0), kLastWords, bytes_of(remote)).check();
    job->barrier();
    exit_from(caller);
  }
  job->barrier();
  // This receive fails if rank 1 is given up meanwhile.
  Request watch = endpoint.async_receive(Peer(1), 99, Bytes());
  usleep(seconds * 1'000'000 - 600'000);
  const bool was_alive = !watch.test();
  const Words small(8, 7), large(kLargeWords, 7);
  Words table(8), incoming(kLargeWords);
  Request sends[] = {endpoint.async_send(Peer(1), kSmall, small), endpoint.async_send(Peer(1), kLarge, large)};
  if (needed) {
    const bool sent = wait_all(sends).status.ok();
    const bool read = endpoint.async_read(Peer(1), remote, table).wait().status.ok() && holds(table, 42);
    job->barrier();
    std::printf("%s: the sends %s, and then a read %s\n", sent && read ? "right" : "WRONG", ending(sent), ending(read));
    return 0;
  }
  Request reading = endpoint.async_read(Peer(1), remote, table);
  Request writing = endpoint.async_write(Peer(1), remote, small);
  const bool received = endpoint.async_receive(Peer(1), kFromExiting, incoming).wait().status.ok();
  const bool read = reading.wait().status.ok(), written = writing.wait().status.ok();
  const bool sent = sends[0].wait().status.ok() | sends[1].wait().status.ok();
  RemoteAddress last;
  const bool injected = endpoint.async_receive(Peer(1), kLastWords, bytes_of(last)).wait().status.ok();
  const bool right = was_alive && (injected || caller == "signal") && !sent && (!received || holds(incoming, 42)) &&
                     (kind == "freed_early" || (!read && !written));
  std::printf("%s: a read %s, a write %s, a send %s, a receive %s, and the last inject %s\n", right ? "right" : "WRONG",
              ending(read), ending(written), ending(sent), ending(received), injected ? "arrived" : "was lost");
}
