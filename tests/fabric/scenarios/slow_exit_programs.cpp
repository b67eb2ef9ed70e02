#include <err.h>
#include <poll.h>

#include <ctime>

#include "scenario/parts.hpp"

using namespace scenario;

// slow_exit MEMORY CALLER SECONDS. Rank 1 exits with a region, receives and a send pending, and a handler then takes so
// many seconds. Shortly before those are over, rank 0 uses all of them.
//
// MEMORY  freed               static vectors hold them, which are destroyed before the handler runs
//         freed_early         the same, but the vectors and the handler are younger than the job and the region
//         region_freed_early  the same, but they are older than the region
//         collective          as `freed`, and an all-reduce is under way in one of the vectors
//         lent                as `freed`, and a send has matched while rank 0 is stopped
//         needed              they are never freed, the region owns its memory, and the handler waits for its receives
//                             and for rank 0
//         needed_by_sleeper   the same, but it first sleeps on the queue's descriptor
// CALLER  main, signal        `exit` is called by the main thread, or by a signal handler
//         worker, stranger    it is called by another thread, which has or has never called the library
//         libc                a stranger has the C library call it
namespace slow_exit {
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

SENNIT_PROGRAM(slow_exit) {
  const std::string kind = argv[1], caller = argv[2];
  seconds = std::atoi(argv[3]);
  sleeps_on_descriptor = kind == "needed_by_sleeper";
  Memory* memory = kind.ends_with("early") ? nullptr : &memory_after_handler();
  job = new Job(Job::join());
  if (kind.starts_with("needed")) needed = memory = new Memory;
  if (kind == "region_freed_early") memory = &memory_after_handler();
  const auto* region = new MemoryRegion(needed ? job->domain().allocate(std::span(needed->table).size_bytes())
                                               : MemoryRegion(job->domain(), (memory ? memory : new Memory)->table));
  if (needed) std::ranges::copy(needed->table, region->as<std::uint64_t>().begin());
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
  const bool sent_first = sends[0].wait().status.ok(), sent = sends[1].wait().status.ok() || sent_first;
  RemoteAddress last;
  const bool injected = endpoint.async_receive(Peer(1), kLastWords, bytes_of(last)).wait().status.ok();
  const bool right = was_alive && (injected || caller == "signal") && !sent && (!received || holds(incoming, 42)) &&
                     (kind == "freed_early" || (!read && !written));
  std::printf("%s: a read %s, a write %s, a send %s, a receive %s, and the last inject %s\n", right ? "right" : "WRONG",
              ending(read), ending(written), ending(sent), ending(received), injected ? "arrived" : "was lost");
  return 0;
}
}  // namespace slow_exit

// needy_handler CASE [lent]. Rank 1 exits, and frees nothing. Its exit handler still needs rank 0, which acts after
// half of the peer timeout, or later. With `lent` the region of the data does not own its memory, so that the exit
// closes it, and the handler waits in the library at once.
//
// joins      the handler joins a thread that has long been waiting for a message
// elsewhere  it waits in a barrier, before which rank 0 reads a region and fills a receive of another domain
// closed     it sleeps while rank 0 injects a message and exits, and then waits for that message
// idle       it sleeps while a message arrives, and must use next to no processor time
// flag       it sleeps while rank 0 writes data, and then waits for the write of the flag that follows
// fence      the same, with a fenced message as the flag
// late_fence the same, and that is posted when the write has long been answered
namespace needy_handler {
static std::string kind;
static Job* job;
static bool is_lent;
static std::uint64_t lent_word, *data_word = &lent_word, *flag_word;
static std::uint64_t message;
static Request* receive;
static std::thread* worker;

static void handle_exit() {
  if (kind == "joins") worker->join();
  if (kind == "elsewhere") job->barrier();
  if (kind == "closed") sleep(18);
  if (kind == "idle") {
    sleep(7);
    const std::clock_t before = std::clock();
    sleep(2);
    verdict(std::clock() - before < CLOCKS_PER_SEC / 10, "the processor time of two idle seconds");
  }
  if (kind == "flag" || kind.ends_with("fence")) {
    if (!is_lent) sleep(7);
    const bool flagged = receive->wait(is_lent ? 11s : 4s).status.ok() || *flag_word != 0;
    return verdict(!flagged || *data_word == 7, flagged ? "the flag has come" : "no flag has come");
  }
  const Completion received = receive->wait(5s);
  verdict(received.status.ok() && message == 7, received.describe().c_str());
}

SENNIT_PROGRAM(needy_handler) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  kind = argv[1];
  is_lent = argc > 2;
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
  const auto& of_data =
      *new MemoryRegion(is_lent ? MemoryRegion(*domain, bytes_of(lent_word)) : domain->allocate(sizeof lent_word));
  const auto& of_flag = *new MemoryRegion(domain->allocate(sizeof *flag_word));
  if (!is_lent) data_word = of_data.as<std::uint64_t>().data();
  flag_word = of_flag.as<std::uint64_t>().data();
  const RemoteAddress remote = job->all_gather(of_data.remote())[1], flag = job->all_gather(of_flag.remote())[1];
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
    if (kind != "fence") sleep(3);
    if (kind == "flag") return endpoint->async_write(other, flag, bytes_of(seven)).wait(), 0;
    return endpoint->async_send(other, 1, bytes_of(seven), {.fence = true}).wait(), 0;
  }
  if (kind == "closed") return endpoint->inject(other, 1, bytes_of(seven)).check(), endpoint->close(), 0;
  if (kind == "elsewhere")
    verdict(endpoint->async_read(other, remote, bytes_of(lent_word)).wait().status.ok(), "the read");
  verdict(endpoint->async_send(other, 1, bytes_of(seven)).wait(15s).status.ok(), "the send");
  if (kind == "elsewhere") job->barrier();
  return 0;
}
}  // namespace needy_handler

// owned EXIT REGION. Rank 1 exits with a region from `allocate` open, and its last handler takes a second. Meanwhile
// rank 0 reads and writes the region.
//
// EXIT    waits      the main thread exits, and the handler waits in the library
//         libc       a thread that has never called the library has the C library exit
// REGION  destroyed  a static object holds the region, and is destroyed before the handler runs
//         kept       the region is never destroyed
namespace owned {
constexpr std::size_t kWords = 8;
constexpr Tag kNeverSent = 99;

static Job* job;
static bool waits;

static void handle_exit() {
  if (job->rank() == 0) return;
  if (waits) return (void)job->endpoint().async_receive(Peer(0), kNeverSent, Bytes()).wait(1s);
  std::this_thread::sleep_for(1s);
}

static void access_during_exit(RemoteAddress remote, bool is_destroyed) {
  Endpoint& endpoint = job->endpoint();
  Request watch = endpoint.async_receive(Peer(1), kNeverSent, Bytes());
  std::this_thread::sleep_for(400ms);
  const bool was_alive = !watch.test();
  std::vector<std::uint64_t> words(kWords);
  const bool read = endpoint.async_read(Peer(1), remote, words).wait().status.ok();
  const bool written = endpoint.async_write(Peer(1), remote, words).wait().status.ok();
  const bool right = was_alive && (is_destroyed ? !read && !written : !read || std::ranges::count(words, 42) == kWords);
  std::printf("%s: a read %s, and a write %s\n", right ? "right" : "WRONG", read ? "succeeded" : "failed",
              written ? "succeeded" : "failed");
}

SENNIT_PROGRAM(owned) {
  waits = std::string_view(argv[1]) == "waits";
  const bool is_destroyed = std::string_view(argv[2]) == "destroyed";
  if (waits) std::atexit(handle_exit);
  job = new Job(Job::join());
  auto* region = new MemoryRegion(job->domain().allocate(kWords * sizeof(std::uint64_t)));
  if (!waits) std::atexit(handle_exit);  // It then runs before the library's own handlers.
  static const std::unique_ptr<MemoryRegion> holder(is_destroyed ? region : nullptr);
  std::ranges::fill(region->as<std::uint64_t>(), 42);

  const RemoteAddress remote = job->all_gather(region->remote())[1];
  job->barrier();
  if (job->rank() == 0) {
    access_during_exit(remote, is_destroyed);
  } else if (!waits) {
    std::thread([] { errx(0, "leaving"); }).join();
  }
  return 0;
}
}  // namespace owned
