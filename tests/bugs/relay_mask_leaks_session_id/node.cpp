// One process on each of three hosts. Host 0 sends small messages to host 1, which cannot be reached directly, so host
// 2 relays.
#include <sennit/sennit.hpp>

#include <cstdio>
#include <cstring>
#include <deque>
#include <string>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

constexpr int kSenders = 4;  // Each has a session of its own with the receiver, as the ranks of one machine would.

Address at(int host, int port) {
  return *Address::parse("10.201.0." + std::to_string(host + 1) + ":" + std::to_string(port));
}

int main(int, char** argv) {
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
}
