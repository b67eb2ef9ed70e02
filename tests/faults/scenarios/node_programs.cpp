#include <iostream>
#include <sstream>

#include "scenario/parts.hpp"

using namespace scenario;

// One endpoint that obeys lines on its standard input, and answers each with one line. drive.py gives the orders.
namespace node {
static std::byte* map(std::size_t size) {
  return static_cast<std::byte*>(
      mmap(nullptr, size + 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
}

SENNIT_PROGRAM(node) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const char* given = std::getenv("INCARNATION");
  Endpoint endpoint(domain, peers, queue,
                    {.address = Address::parse(argv[1]), .incarnation = given ? std::stoull(given) : 0});
  auto* words = reinterpret_cast<std::uint64_t*>(map(1 << 24));
  MemoryRegion region(domain, {words, 1 << 24});
  std::cout << std::uint64_t(region.key()) << ' ' << endpoint.incarnation() << std::endl;
  for (std::string line; std::getline(std::cin, line); std::cout << std::endl) {
    std::istringstream in(line);
    std::string what, text;
    in >> what;
    if (what == "insert" || what == "restarted") in >> text;
    std::uint64_t a = 0, b = 0, c = 0, d = 0, e = 0;
    in >> a >> b >> c >> d >> e;
    const Peer peer = a == 99 ? kAnyPeer : Peer(a);
    const auto holding = [](std::uint64_t value, std::size_t size) {
      return ConstIoVec(std::memcpy(map(size), &value, 8), size);
    };
    const auto say = [](Status status) { std::cout << name(status.code()); };
    if (what == "insert")
      std::cout << unsigned(a ? peers.insert(*Address::parse(text), a) : peers.insert(*Address::parse(text)));
    if (what == "restarted") say(peers.restarted(peer, Identity(*Address::parse(text), b)));  // peer incarnation
    if (what == "send") say(endpoint.send(peer, b, holding(c, d ? d : 8)));                   // peer tag value size
    if (what == "inject") say(endpoint.inject(peer, b, holding(c, d ? d : 8)));
    if (what == "receive") say(endpoint.receive(peer, b, {map(c ? c : 8), c ? c : 8}));  // peer tag size
    if (what == "write")
      say(endpoint.write(peer, {RegionKey{b}, 8 * c}, holding(d, e ? e : 8)));  // peer key word value size
    if (what == "add")
      say(endpoint.fetch_add<std::uint64_t>(peer, {RegionKey{b}, 8 * c}, d, *reinterpret_cast<std::uint64_t*>(map(8))));
    if (what == "peek") say(endpoint.peek(peer, b));
    if (what == "reopen") endpoint = Endpoint(domain, peers, queue, {.address = Address::parse("127.0.0.1:0")});
    if (what == "second") {  // Opens an endpoint on an address vector of its own, for ten messages with the tag 0.
      auto* second = new Endpoint(domain, *new AddressVector(domain), *new CompletionQueue(domain),
                                  {.address = Address::parse("127.0.0.1:0")});
      for (int i = 0; i < 10; ++i) second->receive(kAnyPeer, 0, {map(8), 8}).check();
      std::cout << second->address().to_string();
    }
    if (what == "word") std::cout << words[a];
    if (what == "flush") say(endpoint.flush(a * 1ms));
    if (what == "hand_over") std::cout << endpoint.hand_over(Sends::copied, a * 1ms);
    if (what == "give_up") endpoint.give_up(peer);
    if (what == "route") std::cout << endpoint.route(peer).value_or("none");
    if (what == "close") std::cout << endpoint.close(a * 1ms).clean();
    if (what == "events")
      while (const auto event = endpoint.next_event())
        std::cout << name(event->reason) << '/' << int(event->kind) << ' ';
    if (what == "poll") {  // As MPI waits: for a completion, or at most so many milliseconds.
      Completion done;
      bool any = false;
      for (const auto end = Clock::now() + a * 1ms; !any && Clock::now() < end;) any = queue.poll({&done, 1});
      if (!any)
        std::cout << "none";
      else if (say(done.status); done.status.ok() && done.operation == Operation::receive)
        std::cout << ' ' << *reinterpret_cast<std::uint64_t*>(done.buffer);
    }
    if (what == "stream") {  // peer key: writes until one write fails
      while (endpoint.async_write(peer, {RegionKey{b}, 4096}, {words, 8 << 20}).wait().status.ok()) continue;
    }
    if (what == "put_back") {  // The next completion's message.
      const Completion received = *queue.next();
      say(endpoint.put_back(received, {received.buffer, received.size}));
    }
    if (what == "next") {  // milliseconds
      const auto done = queue.next(a * 1ms);
      if (!done)
        std::cout << "none";
      else if (say(done->status); done->status.ok() && done->operation == Operation::receive)
        std::cout << ' ' << *reinterpret_cast<std::uint64_t*>(done->buffer);
    }
  }
  return 0;
}
}  // namespace node
