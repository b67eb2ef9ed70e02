// A thread takes completions until the queue is interrupted. Another cancels its receive, and interrupts the queue.
#include <atomic>
#include <cstring>
#include <iostream>
#include <sennit/sennit.hpp>
#include <thread>
using namespace sennit;
using namespace std::chrono_literals;

int main(int, char** argv) {
  const bool lull = std::strcmp(argv[1], "lull") == 0;
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  int lost = 0;
  for (int trial = 0; trial < 20; ++trial) {
    CompletionQueue queue(domain);
    Endpoint endpoint(domain, peers, queue);
    char byte = 0;
    endpoint.receive(kAnyPeer, 0, {&byte, 1}, {.context = &byte}).check();
    std::atomic<bool> ended = false;
    std::jthread taker([&] {
      while (queue.next()) continue;
      ended = true;
    });
    std::this_thread::sleep_for(30ms);
    endpoint.cancel(&byte);
    if (lull) std::this_thread::sleep_for(100ms);
    queue.interrupt();
    for (int i = 0; i < 100 && !ended; ++i) std::this_thread::sleep_for(10ms);
    lost += !ended;
    while (!ended) queue.interrupt();
  }
  std::cout << argv[1] << ": " << lost << " of 20 interrupts were lost" << std::endl;
  return lost != 0;
}
