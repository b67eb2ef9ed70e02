#include "scenario/parts.hpp"

using namespace scenario;

// A producer keeps 8,192 small operations under way, and computes for a microsecond as each completes. It goes on until
// its consumer tells it to stop, by one message for which the receive is posted. Both are on one machine.
// usage: busy_producer send|atomic WINDOW
namespace busy_producer {
struct Board {
  Address consumer, producer;
  RemoteAddress sum;
  std::atomic<int> up;
  std::atomic<long> completed;
}* board;
constexpr Tag kItem = 1, kStop = 2;
constexpr int kTrials = 10;
std::array<Completion, 64> done;
std::uint64_t item, stop;

void produce(bool atomics, int window) {
  while (board->up < 1) usleep(1000);
  Node node(on_machine(0));
  const Peer consumer = node.peers.insert(board->consumer);
  board->producer = node.endpoint.address(), board->up = 2;
  for (int i = 0; i < kTrials; ++i) node.endpoint.receive(consumer, kStop, bytes_of(stop), {.quiet = true}).check();
  for (int pending = 0;;) {
    for (; pending < window; ++pending) {
      (atomics ? node.endpoint.fetch_add(consumer, board->sum, 1, item)
               : node.endpoint.send(consumer, kItem, bytes_of(item)))
          .check();
    }
    for (std::size_t count = node.queue.wait(done); count != 0; --count, --pending, ++board->completed) {
      for (const auto end = Clock::now() + 1us; Clock::now() < end;) continue;
    }
  }
}

SENNIT_PROGRAM(busy_producer) {
  board = shared_with_children<Board>();
  const pid_t child = fork();
  if (child == 0) alarm(60), produce(argv[1][0] == 'a', atoi(argv[2]));
  Node node(on_machine(0));
  std::uint64_t sum = 0;
  const MemoryRegion region(node.domain, bytes_of(sum));
  board->consumer = node.endpoint.address(), board->sum = region.remote(), board->up = 1;
  while (board->up < 2) usleep(1000);
  const Peer producer = node.peers.insert(board->producer);
  const auto post = [&](std::size_t count) {
    while (count-- != 0) node.endpoint.receive(producer, kItem, bytes_of(item)).check();
  };
  post(1000);

  double longest = 0;
  long meanwhile = 0;
  for (int trial = 0; trial < kTrials && longest < 2; ++trial) {
    for (const auto end = Clock::now() + 200ms; Clock::now() < end;) post(node.queue.poll(done));
    const auto start = Clock::now();
    const long before = board->completed;
    Request told = node.endpoint.async_send(producer, kStop, bytes_of(stop));
    while (!told.test() && Clock::now() - start < 15s) post(node.queue.poll(done));
    if (const double waited = seconds_since(start); waited > longest)
      longest = waited, meanwhile = board->completed - before;
    told.detach();
  }
  printf("a send of 8 bytes waited %.3f s%s, while %ld %ss came the other way\n", longest,
         longest >= 15 ? " and had not left" : "", meanwhile, argv[1]);
  fflush(stdout), kill(child, SIGKILL);
  _exit(board->completed == 0 ? 2 : longest >= 2);
}
}  // namespace busy_producer

// A sender with a deep send queue posts all its small sends, and then takes their completions. The receiver, which has
// the default settings, keeps receives posted. Nothing is paused or lost. usage: deep_queue PROVIDERS COUNT
namespace deep_queue {
struct Board {
  Address receiver;
  std::atomic<bool> up;
};

SENNIT_PROGRAM(deep_queue) {
  auto* board = shared_with_children<Board>();
  const long count = atol(argv[2]);
  std::array<Completion, 64> done;
  long word = 0;
  const pid_t receiver = fork();
  if (receiver == 0) {
    alarm(80);
    Node node(on_machine(0, argv[1]));
    board->receiver = node.endpoint.address(), board->up = true;
    for (std::size_t owed = 1000;; owed = node.queue.wait(done)) {
      while (owed-- != 0) node.endpoint.receive(kAnyPeer, 1, bytes_of(word)).check();
    }
  }
  while (!board->up) usleep(1000);
  Settings deep = on_machine(0, argv[1]);
  deep.send_queue = Limits::queue_depth;
  Node node(deep);
  const Peer to = node.peers.insert(board->receiver);
  if (!node.endpoint.async_send(to, 1, bytes_of(word)).wait().status.ok()) return 2;
  Counter sent(node.domain);
  for (long i = 0; i < count; ++i) {
    if (!node.endpoint.send(to, 1, bytes_of(word), {.counter = &sent, .quiet = true}).ok()) return 2;
  }
  const Status status = sent.wait(count, 60s);
  printf("%s: %lu of %ld sends to a healthy peer failed (%s)\n", argv[1], sent.errors(), count,
         name(status.code()).data());
  fflush(stdout), kill(receiver, SIGKILL);
  _exit(!status.ok());
}
}  // namespace deep_queue

// A sender has more unmatched tagged messages than the receiver keeps, so it holds the last ones. It also streams small
// untagged messages into the receiver's multi-receive. The receiver then posts a receive for the last tagged message.
// usage: held_message PROVIDERS BYTES_OF_EACH_UNTAGGED early|late
// The multi-receive is posted before the holding begins, or after.
namespace held_message {
struct Board {
  Address receiver;
  std::atomic<bool> up, sent;
};

SENNIT_PROGRAM(held_message) {
  auto* board = shared_with_children<Board>();
  static char word[64];
  std::array<Completion, 64> done;
  const pid_t sender = fork();
  if (sender == 0) {
    alarm(60);
    while (!board->up) usleep(1000);
    Node node(on_machine(0, argv[1]));
    const Peer to = node.peers.insert(board->receiver);
    for (int i = 0; i < 29'000; ++i) node.endpoint.send(to, 1, {word, 8}).check();
    node.endpoint.send(to, 2, {word, 8}).check();
    board->sent = true;
    for (const size_t size = atoi(argv[2]);; node.queue.poll(done)) {
      while (node.endpoint.inject(to, 0, {word, size}, {.untagged = true}).ok()) continue;
    }
  }
  Node node(on_machine(0, argv[1]));
  std::vector<char> inbox(256 << 20);
  const auto post_inbox = [&] {
    node.endpoint.receive(kAnyPeer, 0, inbox, {.untagged = true, .multi_min_free = 64}).check();
  };
  const bool early = argv[3][0] == 'e';
  if (early) post_inbox();
  board->receiver = node.endpoint.address(), board->up = true;
  long streamed = 0;
  const auto serve = [&] {
    for (const Completion& each : std::span(done).first(node.queue.poll(done))) {
      if (++streamed; each.buffer_released) post_inbox();
    }
  };
  while (!board->sent) serve();
  if (!early) usleep(200'000), post_inbox();
  for (const auto end = Clock::now() + 500ms; Clock::now() < end;) serve();
  if (node.endpoint.statistics().unexpected_held == 0) return kill(sender, SIGKILL), 2;

  streamed = 0;
  const auto start = Clock::now();
  Request wanted = node.endpoint.async_receive(kAnyPeer, 2, word);
  while (!wanted.test() && Clock::now() - start < 15s) serve();
  const double seconds = seconds_since(start);
  printf("%s: %s after %.3f s, while %ld later messages passed it\n", argv[1],
         wanted.test() ? "received" : "still waiting", seconds, streamed);
  fflush(stdout), kill(sender, SIGKILL);
  _exit(seconds > 2);
}
}  // namespace held_message

// A process sends to 200 peers until its queue is full. They post their receives only when it has raised a flag in
// their memory, by an atomic. usage: unmatched_sends inject|send
SENNIT_PROGRAM(unmatched_sends) {
  allow_many_files();
  const bool inject = argv[1] == std::string("inject");
  const int others = 200;
  Fabric fabric(on_machine(0));
  Domain our_domain(fabric), their_domain(fabric);
  AddressVector our_peers(our_domain), their_peers(their_domain);
  CompletionQueue our_queue(our_domain), their_queue(their_domain);
  Endpoint ours(our_domain, our_peers, our_queue);
  std::deque<Endpoint> theirs;
  for (int i = 0; i <= others; ++i)
    our_peers.insert(theirs.emplace_back(their_domain, their_peers, their_queue).address());
  const Peer idle = Peer(others);  // Nothing has been sent to this one.
  std::uint64_t flag = 0, before = 0;
  const MemoryRegion region(their_domain, bytes_of(flag));

  const std::vector<char> data(inject ? 16384 : 8);
  int accepted = 0;
  for (int peer = 0; peer < others; ++peer) {
    while ((inject ? ours.inject(Peer(peer), 1, data) : ours.send(Peer(peer), 1, data)).ok()) ++accepted;
  }
  Status atomic = Errc::try_again, message = Errc::try_again;
  for (int tries = 0; tries < 120 && (!atomic.ok() || !message.ok()); ++tries) {
    if (!atomic.ok()) atomic = ours.async_fetch_add(Peer(0), region.remote(), 1, before).wait().status;
    if (!message.ok()) message = ours.inject(idle, 1, bytes_of(before));
    (void)our_queue.next(100ms);
  }
  printf("after %d unmatched %ss: an atomic: %s, 8 bytes to an idle peer: %s\n", accepted, argv[1],
         name(atomic.code()).data(), name(message.code()).data());
  flush_and_exit(!atomic.ok() || !message.ok());
}

// All write to rank 0. Rank 1 begins when the file `go` exists, and prints the milliseconds of its slowest
// write. The others stream until they are killed.
SENNIT_PROGRAM(dying_writers) {
  Job job = Job::join();
  std::vector<char> memory(8 << 20);
  const MemoryRegion region(job.domain(), memory);
  const RemoteAddress target = job.all_gather(region.remote())[0];
  std::ofstream("pid" + std::to_string(job.rank())) << getpid() << '\n';
  const auto write = [&](std::size_t size) {
    job.endpoint().async_write(Peer(0), target, {memory.data(), size}).wait().check();
  };
  while (job.rank() == 0) pause();
  while (job.rank() > 1) write(memory.size());
  while (access("go", F_OK) != 0) usleep(10'000);
  Clock::duration slowest{};
  for (const auto end = Clock::now() + std::chrono::seconds(2); Clock::now() < end;) {
    const auto began = Clock::now();
    write(200'000);
    slowest = std::max(slowest, Clock::now() - began);
  }
  std::printf("%ld\n", slowest / std::chrono::milliseconds(1));
  flush_and_exit(0);
}
