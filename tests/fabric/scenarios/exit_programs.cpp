#include <pthread.h>

#include "scenario/parts.hpp"

using namespace scenario;

// Rank 1 has a handler for SIGCHLD, which it blocks. It injects and exits, and rank 0 receives a little later.
SENNIT_PROGRAM(signal_blocker) {
  std::signal(SIGCHLD, [](int) {});
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  pthread_sigmask(SIG_BLOCK, &child, nullptr);

  Job job = Job::join();
  int last = 42;
  job.barrier();
  if (job.rank() == 1) {
    job.endpoint().inject(Peer(0), 1, bytes_of(last)).check();
    std::exit(0);
  }
  usleep(500'000);
  const bool arrived = job.endpoint().async_receive(Peer(1), 1, bytes_of(last)).wait().status.ok();
  std::printf("the last inject %s\n", arrived ? "arrived" : "was lost");
  return !arrived;
}

// Two threads open and close regions, while the main one forks children that call `exit`.
SENNIT_PROGRAM(fork_amid_regions) {
  Fabric fabric;
  Domain domain(fabric);
  const auto open_regions = [&](const std::stop_token& stop) {
    for (int word = 0; !stop.stop_requested();) const MemoryRegion region(domain, bytes_of(word));
  };
  const std::jthread one(open_regions), other(open_regions);
  for (int child = 1; child <= 200; ++child) {
    if (fork() == 0) alarm(10), std::exit(0);
    int status = 0;
    wait(&status);
    if (status != 0) return std::printf("WRONG: child %d hung\n", child), 1;
  }
  std::puts("right: every child has exited");
  return 0;
}

// Rank 0 stops, and with it the bootstrap server. Rank 1 exits with a region in a static object, and rank 2 reads that
// half a second after the object was destroyed.
namespace unheard_exit {
struct Memory {
  ~Memory() { close(creat("gone", 0600)); }
  std::vector<std::byte> bytes{4096};
};

SENNIT_PROGRAM(unheard_exit) {
  Job job = Job::join();
  std::optional<MemoryRegion> region;
  if (job.rank() == 1) {
    static Memory memory;
    region.emplace(job.domain(), memory.bytes);
  }
  const auto keys = job.all_gather(region ? region->remote() : RemoteAddress{});
  if (job.rank() == 0) usleep(200'000), std::raise(SIGSTOP);
  if (job.rank() == 1) usleep(700'000), std::exit(0);
  static std::byte got[64];
  if (!job.endpoint().async_read(Peer(1), keys[1], got).wait().status.ok()) return 2;
  while (access("gone", F_OK) != 0) usleep(1000);
  usleep(500'000);
  const Status status = job.endpoint().async_read(Peer(1), keys[1], got).wait().status;
  std::printf("a read of memory that had been freed ended with: %s\n", status.describe().c_str());
  flush_and_exit(status.ok());
}
}  // namespace unheard_exit

// exiting_thread CASE. A thread calls `exit`, and the process must end with status 0.
//
// ended     an exit handler ends that thread, and `main` returns
// canceled  the thread has been canceled, but meets no cancellation point of the program's
namespace exiting_thread {
// As in C, nothing tells the compiler that it cannot be unwound.
static void (*volatile leave)(int) = std::exit;

static void* ended(void*) {
  std::atexit([] { pthread_exit(nullptr); });
  return leave(1), nullptr;
}

static void* canceled(void*) {
  pthread_cancel(pthread_self());
  return leave(0), nullptr;
}

SENNIT_PROGRAM(exiting_thread) {
  const bool is_ended = std::string_view(argv[1]) == "ended";
  new Domain(*new Fabric);
  pthread_t thread;
  pthread_create(&thread, nullptr, is_ended ? ended : canceled, nullptr);
  pthread_join(thread, nullptr);
  return is_ended ? 0 : 1;
}
}  // namespace exiting_thread

// The ranks' own reduction calls `exit` while they compute, and so on the library's thread. The job is static.
SENNIT_PROGRAM(exiting_reduction) {
  static Job job = Job::join();
  const auto give_up = [](void*, const void*, const void*, std::size_t) {
    if (gettid() != getpid()) std::exit(7);
  };
  std::vector<int> values(10);
  sleep(job.rank());  // So that rank 0 has left the call when the other's values come.
  const Request call = job.world().async_all_reduce(values, values, Reduction(give_up, element_type_of<int>()));
  while (true) pause();
}

// Rank 1 has a job and an endpoint of its own, with a region and a receive in static vectors. It calls `exit`, which
// destroys those vectors and then closes the job. A second later rank 0 reads that region and sends to that receive.
// With the argument "job" both are on the job's endpoint, which is the control.
namespace own_endpoint {
static std::vector<std::uint64_t> table(8, 42), inbox(8);

SENNIT_PROGRAM(own_endpoint) {
  const bool of_job = std::string(argv[1]) == "job";
  Job job = Job::join();
  Node own(job.settings());
  Endpoint& endpoint = of_job ? job.endpoint() : own.endpoint;
  const MemoryRegion region(of_job ? job.domain() : own.domain, table);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const Address address = job.all_gather(own.endpoint.address())[1];

  if (job.rank() == 1) {
    endpoint.receive(kAnyPeer, 1, inbox).check();
    job.endpoint().inject(Peer(0), 2, bytes_of(remote)).check();  // It is not received yet, so the exit lingers.
    job.barrier();
    std::exit(0);
  }
  const Peer owner = of_job ? Peer(1) : own.peers.insert(address);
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
  return 0;
}
}  // namespace own_endpoint

// Rank 1 has a region in a static vector, and calls `exit` while the reply to rank 0's read is being lost.
// With "stay", the control, it exits only after the read.
namespace lost_reply {
static std::vector<std::uint64_t> table(100, 42);

SENNIT_PROGRAM(lost_reply) {
  const bool stays = std::string(argv[1]) == "stay";
  Job job = Job::join({.settings = on_machine(given_rank())});
  const MemoryRegion region(job.domain(), table);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  std::vector<std::uint64_t> copy(100);
  if (job.rank() == 0) {
    job.endpoint().async_read(Peer(1), remote, copy).wait().check();
    const std::string port = std::to_string(job.peers().address_of(Peer(0))->port);
    nft("add rule inet trial in udp dport " + port + " drop");
  }
  job.barrier();
  if (job.rank() == 1) {
    usleep(stays ? 3'000'000 : 200'000);
    std::exit(0);
  }
  Request read = job.endpoint().async_read(Peer(1), remote, copy);
  usleep(500'000);
  nft("flush chain inet trial in");
  const bool succeeded = read.wait().status.ok();
  std::printf("%s: the read %s with %#lx, and the table held 0x2a\n", succeeded && copy != table ? "WRONG" : "right",
              succeeded ? "succeeded" : "failed", copy[0]);
  return 0;
}
}  // namespace lost_reply

// A thread forks. In the child it opens a domain, starts another thread, and ends. That one posts a large send, and
// stays out of the library for longer than an exit would hold the domain.
namespace forking_thread {
static void send_and_receive_late(Domain& domain) {
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint sender(domain, peers, queue), receiver(domain, peers, queue);
  const Peer to = peers.insert(receiver.address());
  std::vector<char> sent(4 << 20, 7), got(sent.size());
  const Request send = sender.async_send(to, 1, sent);
  sleep(8);
  const Completion received = receiver.async_receive(kAnyPeer, 1, got).wait(10s);
  std::puts(received.describe().c_str());
  flush_and_exit(received.status.ok() && got == sent ? 0 : 1);
}

SENNIT_PROGRAM(forking_thread) {
  int status = 1;
  std::thread([&] {
    if (fork() != 0) return (void)wait(&status);
    std::thread(send_and_receive_late, std::ref(*new Domain(*new Fabric))).detach();
    sleep(1);
  }).join();
  return status == 0 ? 0 : 1;
}
}  // namespace forking_thread
