#include "scenario/parts.hpp"

using namespace scenario;

// B receives a message, but nothing that B sends reaches A any more. B closes. A never learns of the delivery.
SENNIT_PROGRAM(unconfirmed_close) {
  Node a = udp_node("127.0.0.2:7000"), b = udp_node("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address());
  std::uint64_t sent = 1, got = 0;
  Request first = b.endpoint.async_receive(kAnyPeer, 1, bytes_of(got));
  if (!a.endpoint.async_send(to_b, 1, bytes_of(sent)).wait().status.ok()) return 2;
  usleep(100000);
  nft("add table inet t; add chain inet t in { type filter hook input priority 0; }; "
      "add rule inet t in ip saddr 127.0.0.3 drop");

  Request send = a.endpoint.async_send(to_b, 2, bytes_of(sent));
  if (!b.endpoint.async_receive(kAnyPeer, 2, bytes_of(got)).wait(5s).status.ok()) return 2;
  const CloseReport report = b.endpoint.close(10s);
  const Status status = send.wait(15s).status;
  printf("A's send, which B had received, ended as %s; B's close reported unconfirmed_peers = %lu, clean() = %s\n",
         std::string(name(status.code())).c_str(), report.unconfirmed_peers, report.clean() ? "true" : "false");
  return status.ok() ? 2 : report.clean();
}

// A server answers once, closes its endpoint and lives on. Its client then sends again.
SENNIT_PROGRAM(closing_server) {
  char byte[1] = {};
  const pid_t server = fork();
  if (server == 0) {
    Node node(Settings::from_environment(), {.address = Address::parse("127.0.0.1:7002")});
    node.endpoint.receive(node.peers.insert(*Address::parse("127.0.0.1:7001")), 1, byte).check();
    node.queue.next()->check();
    (void)node.endpoint.close();
    sleep(30);
    return 0;
  }
  Node node(Settings::from_environment(), {.address = Address::parse("127.0.0.1:7001")});
  const Peer peer = node.peers.insert(*Address::parse("127.0.0.1:7002"));
  node.endpoint.send(peer, 1, byte).check();
  if (!node.queue.next()->status.ok()) return 2;
  sleep(1);
  node.endpoint.send(peer, 1, byte).check();
  const Completion second = *node.queue.next();
  const bool alive = waitpid(server, nullptr, WNOHANG) == 0;
  if (alive) kill(server, SIGKILL);
  printf("the server is %s; %s\n", alive ? "alive" : "gone", second.describe().c_str());
  return second.status.ok() || (alive && second.status == Errc::peer_exited);
}

// Two ranks of one machine. Rank 1 stops for good, and rank 0 posts an atomic to it. 7.5 s later rank 0 also posts a
// write of BYTES, which rank 1 cannot see either. The atomic must fail within 10 s.
SENNIT_PROGRAM(full_ring) {
  Job job = Job::join();
  std::vector<char> memory(8 << 20);
  const MemoryRegion region(job.domain(), memory);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const pid_t other = job.all_gather(getpid())[1];
  if (job.rank() == 1) pause();

  std::uint64_t before = 0;
  job.endpoint().async_fetch_add(Peer(1), remote, 1, before).wait().check();
  kill(other, SIGSTOP);
  std::this_thread::sleep_for(100ms);
  const auto start = Clock::now();
  Request atomic = job.endpoint().async_fetch_add(Peer(1), remote, 1, before);
  atomic.wait(7500ms);
  Request write = job.endpoint().async_write(Peer(1), remote, {memory.data(), std::stoul(argv[1])});
  const Errc code = atomic.wait(30s).status.code();
  const double seconds = seconds_since(start);
  std::printf("%s: over %s, with a later write of %s bytes, an atomic to a stopped peer ended as %s after %.1f s\n",
              seconds <= 10 ? "in time" : "LATE", job.endpoint().route(Peer(1))->c_str(), argv[1], name(code).data(),
              seconds);
  std::fflush(stdout), kill(other, SIGKILL), _exit(0);
}

// crowd hub ADDRESS: an endpoint that waits.
// crowd waiters HUB COUNT: so many endpoints of one machine meet the hub, and each then waits for it in a receive.
// The first prints its port, and then how long after the next line of input its receive fails.
SENNIT_PROGRAM(crowd) {
  allow_many_files();
  const Address hub = *Address::parse(argv[2]);
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  int word = 0;
  if (std::string(argv[1]) == "hub") {
    Endpoint endpoint(domain, peers, queue, {.address = hub});
    while (endpoint.async_receive(kAnyPeer, 1, bytes_of(word)).wait().status.ok()) {
    }
    return 2;
  }
  const Peer peer = peers.insert(hub);
  std::vector<Endpoint> endpoints;
  for (int count = std::atoi(argv[3]); count != 0; --count) {
    endpoints.emplace_back(domain, peers, queue).async_send(peer, 1, bytes_of(word)).wait().check();
  }
  // Once more, so that all hear how many peers the hub has now.
  for (Endpoint& endpoint : endpoints) endpoint.async_send(peer, 1, bytes_of(word)).wait().check();
  for (Endpoint& endpoint : endpoints) endpoint.receive(peer, 2, bytes_of(word), {.context = &endpoint}).check();
  if (queue.next(2s)) return 2;
  endpoints[0].async_send(peer, 1, bytes_of(word)).wait().check();
  std::printf("%d\n", endpoints[0].address().port);
  std::fflush(stdout);
  std::getchar();
  const auto began = Clock::now();
  const auto done = queue.next(60s);
  if (done && done->context != &endpoints[0]) return 2;
  std::printf("%.1f\n", seconds_since(began));
  flush_and_exit(0);
}

// Each of 100 endpoints waits for each of the hubs, at so many ports from this address on. Prints whom each failure
// names.
SENNIT_PROGRAM(crowd_of_hubs) {
  allow_many_files();
  const Address first = *Address::parse(argv[1]);
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  std::vector<Endpoint> endpoints;
  int word = 0;
  for (int count = 0; count < 100; ++count) endpoints.emplace_back(domain, peers, queue);
  for (int hub = 0; hub < std::atoi(argv[2]); ++hub) {
    const Peer peer = peers.insert(Address{first.ip, static_cast<std::uint16_t>(first.port + hub)});
    std::vector<Request> greetings;
    greetings.reserve(endpoints.size());
    for (Endpoint& endpoint : endpoints) greetings.push_back(endpoint.async_send(peer, 1, bytes_of(word)));
    wait_all(greetings).check();
    for (Endpoint& endpoint : endpoints) endpoint.receive(peer, 2, bytes_of(word)).check();
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::puts("waiting");
  while (const auto done = queue.next(60s)) std::printf("lost %u\n", static_cast<unsigned>(done->peer));
  flush_and_exit(0);
}

// A's peer is cut off for good, and A posts an atomic to it. A itself is stopped a second later, for 4 s.
namespace paused_waiter {
static int run(int posted_pipe, double limit) {
  Node a = udp_node("127.0.0.2:7000"), b = udp_node("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address());
  std::uint64_t counter = 0, before = 0;
  MemoryRegion region(b.domain, bytes_of(counter));
  if (!a.endpoint.async_fetch_add(to_b, region.remote(), 1, before).wait().status.ok()) return 2;
  nft("add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in drop");
  const auto posted = Clock::now();
  Request add = a.endpoint.async_fetch_add(to_b, region.remote(), 1, before);
  if (write(posted_pipe, "", 1) != 1) return 2;
  const Status status = add.wait(30s).status;
  const double took = seconds_since(posted);
  printf("the atomic to a peer that was cut off ended as %s after %.1f s\n", std::string(name(status.code())).c_str(),
         took);
  flush_and_exit(status.ok() ? 2 : took > limit);
}

SENNIT_PROGRAM(paused_waiter) {
  const int before_ms = std::stoi(argv[1]), pause_ms = std::stoi(argv[2]);
  int ends[2], status = 0;
  if (pipe(ends) != 0) return 2;
  const pid_t a = fork();
  if (a == 0) _exit(run(ends[1], std::max(10, (before_ms + pause_ms) / 1000 + 1)));
  close(ends[1]);
  if (char byte; read(ends[0], &byte, 1) != 1) return 2;
  usleep(before_ms * 1000);
  kill(a, SIGSTOP);
  usleep(pause_ms * 1000);
  kill(a, SIGCONT);
  waitpid(a, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
}  // namespace paused_waiter

// A reads from B during a partition. After 7.5 s the partition turns into a black hole for B's packets over 400 bytes,
// so the read's data still cannot come. Then B has something to say to A.
SENNIT_PROGRAM(black_holed_read) {
  Node a = udp_node("127.0.0.2:7000"), b = udp_node("127.0.0.3:7000");
  const Peer to_b = a.peers.insert(b.endpoint.address()), to_a = b.peers.insert(a.endpoint.address());
  std::vector<char> source(65536), copy(65536);
  MemoryRegion region(b.domain, source);
  nft("add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in drop");

  const auto posted = Clock::now();
  Request read = a.endpoint.async_read(to_b, region.remote(), copy);
  std::this_thread::sleep_for(7500ms);
  nft("flush chain inet t in; add rule inet t in ip saddr 127.0.0.3 meta length > 400 drop");
  b.endpoint.inject(to_a, 1, std::span(source).first(4096)).check();
  const Status status = read.wait(30s).status;
  const double took = seconds_since(posted);
  printf("the read, whose data could at no time have come, ended as %s after %.1f s\n",
         std::string(name(status.code())).c_str(), took);
  flush_and_exit(status.ok() ? 2 : took > 10);
}
