#include <iostream>

#include "scenario/parts.hpp"

using namespace scenario;

// A service opens its endpoint as root, as it must for a port below 1024, and then drops its privileges. A client of
// that same ordinary user, on the same machine and with the same key, sends to it.
namespace dropped_privileges {
struct Board {
  Address service;
  std::atomic<bool> up;
};
constexpr uid_t kNobody = 65534;

SENNIT_PROGRAM(dropped_privileges) {
  auto* board = shared_with_children<Board>();
  int word = 0;
  const pid_t service = fork();
  if (service == 0) {
    alarm(60);
    Node node(on_machine(0));
    if (setuid(kNobody) != 0) _exit(2);
    board->service = node.endpoint.address(), board->up = true;
    for (;;) (void)node.endpoint.async_receive(kAnyPeer, 1, bytes_of(word)).wait();
  }
  for (int waits = 0; !board->up; usleep(10'000)) {
    if (++waits == 1000) return 2;
  }
  if (setuid(kNobody) != 0) return 2;
  Node node(on_machine(0));
  const Peer peer = node.peers.insert(board->service);
  Status status;
  int failed = 0;
  for (int i = 0; i < 3; ++i)
    failed += !(status = node.endpoint.async_send(peer, 1, bytes_of(word)).wait().status).ok();
  printf("%d of 3 sends to a live service with the same key failed; the last: %s\n", failed,
         name(status.code()).data());
  fflush(stdout), kill(service, SIGKILL);
  _exit(failed != 0);
}
}  // namespace dropped_privileges

// A job of one, with the default settings.
SENNIT_PROGRAM(plain_join) try {
  Job::join();
  return 0;
} catch (const Error&) {
  return 1;
}

// Keeps a file open, as a program does with its log, and joins a job.
SENNIT_PROGRAM(join_with_file) {
  if (getuid() == geteuid() || dup2(open(argv[1], O_RDWR), 50) < 0) return 2;
  Job::join().barrier();
  return 0;
}

// `one_word  target` holds one word of memory, and prints it on request. `one_word  VALUE KEY INCARNATION` writes it,
// as its first contact.
SENNIT_PROGRAM(one_word) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const Address target = *Address::parse("127.0.0.1:7000");
  if (argc == 2) {
    std::uint64_t cell = 0;
    Endpoint endpoint(domain, peers, queue, {.address = target});
    MemoryRegion region(domain, bytes_of(cell));
    std::cout << std::uint64_t(region.key()) << ' ' << endpoint.incarnation() << std::endl;
    for (std::string line; std::getline(std::cin, line);)
      std::cout << *static_cast<volatile std::uint64_t*>(&cell) << std::endl;
    return 0;
  }
  const std::uint64_t value = std::stoull(argv[1]);
  Endpoint endpoint(domain, peers, queue);
  const Peer peer = peers.insert(target, std::stoull(argv[3]));  // As in a Job, and in the libfabric plug-in.
  std::cout << name(endpoint.async_write(peer, {RegionKey{std::stoull(argv[2])}}, bytes_of(value)).wait().status.code())
            << std::endl;
  return 0;
}

// One process on each of three hosts. Host 0 sends small messages to host 1, which cannot be reached directly, so host
// 2 relays.
namespace relayed_node {
constexpr int kSenders = 4;  // Each has a session of its own with the receiver, as the ranks of one machine would.

Address at(int host, int port) {
  return *Address::parse("10.201.0." + std::to_string(host + 1) + ":" + std::to_string(port));
}

SENNIT_PROGRAM(relayed_node) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string role = argv[1];
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const Peer receiver = peers.insert(at(1, 7000)), relay = peers.insert(at(2, 7000));
  for (int i = 0; i < kSenders; ++i) peers.insert(at(0, 7000 + i));

  if (role == "sender") {
    std::deque<Endpoint> endpoints;
    for (int i = 0; i < kSenders; ++i)
      endpoints.emplace_back(domain, peers, queue, EndpointOptions{.address = at(0, 7000 + i)});
    const std::string text = "genuine";
    for (int round = 0;; ++round) {
      std::vector<Request> sends;
      for (Endpoint& endpoint : endpoints) sends.push_back(endpoint.async_send(receiver, 1, text));
      if (!wait_all(sends).status.ok()) break;
      if (round == 100) std::printf("on a detour\n");
      std::this_thread::sleep_for(5ms);
    }
  } else if (role == "receiver") {
    Endpoint endpoint(domain, peers, queue, {.address = at(1, 7000)});
    char result[8];
    Request from_relay =
        endpoint.async_receive(relay, 2, result);  // It also waits for something from the third process.
    for (char text[64];;) {
      const Completion got = endpoint.async_receive(kAnyPeer, 1, text).wait();
      if (got.status.ok() && std::string(text, got.size) != "genuine")
        std::printf("received '%.*s' as from %s\n", int(got.size), text,
                    peers.address_of(got.peer)->to_string().c_str());
    }
  } else {
    Endpoint endpoint(domain, peers, queue, {.address = at(2, 7000)});
    std::this_thread::sleep_for(60s);
  }
  return 0;
}
}  // namespace relayed_node
