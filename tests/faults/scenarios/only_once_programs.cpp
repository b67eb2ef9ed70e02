// Pairs of processes, 0 and 1, that meet through files in the working folder.
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <sennit/sennit.hpp>
#include <utility>

#include "scenario/program.hpp"

using namespace sennit;
using namespace std::chrono_literals;

namespace {

void say(const std::string& name, const std::string& text = "yes") {
  std::ofstream(name + ".new") << text;
  std::filesystem::rename(name + ".new", name);
}

std::string hear(const std::string& name) {
  std::string text;
  while (!(std::ifstream(name) >> text)) usleep(1000);
  return text;
}

struct Side {
  explicit Side(int me) {
    say("id" + std::to_string(me), endpoint.identity().to_string());
    peer = peers.insert(Identity::parse(hear("id" + std::to_string(1 - me))).value());
  }
  Fabric fabric;
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint{domain, peers, queue};
  Peer peer{};
};

}  // namespace

// word_taker 0|1 BYTES: 0 writes the numbers 1, 2, 3... to one word of 1, each once. 1 takes them out by an atomic
// exchange.
SENNIT_PROGRAM(word_taker) {
  const int me = std::stoi(argv[1]);
  const std::size_t bytes = std::stoi(argv[2]);
  Side side(me);
  const MemoryRegion region = side.domain.allocate(4096, {.key = RegionKey{7}});
  if (me == 0) {
    hear("ready");
    std::uint64_t number = 0;
    for (const auto end = std::chrono::steady_clock::now() + 5s; std::chrono::steady_clock::now() < end;) {
      for (int i = 0; i < 100; ++i)
        side.endpoint.write(side.peer, region.remote(), {&++number, bytes}, {.copy = true}).check();
      for (int i = 0; i < 100; ++i) side.queue.next()->check();
    }
    side.endpoint.async_write(side.peer, region.remote() + 128, bytes_of(number)).wait().check();
    say("done");
    return 0;
  }
  const std::atomic_ref word(region.as<std::uint32_t>()[0]), total(region.as<std::uint32_t>()[32]);
  say("ready");
  long twice = 0;
  for (std::uint32_t last = 0; total.load() == 0;) {
    if (const std::uint32_t taken = word.exchange(0)) twice += taken == std::exchange(last, taken);
  }
  printf("%ld of %u writes of %zu bytes landed again after the target had taken them\n", twice, total.load(), bytes);
  hear("done");
  return twice != 0;
}

// two_lives old | new | caller WRITES: the caller names the old life, which is killed and replaced before they have
// spoken.
SENNIT_PROGRAM(two_lives) {
  const std::string role = argv[1];
  Side side(role != "caller");
  Endpoint& endpoint = side.endpoint;
  if (role == "old") return hear("named"), raise(SIGKILL);
  if (role == "new") return say("restarted"), hear("posted"), endpoint.close(), say("closed"), 0;
  say("named");
  hear("restarted");
  const int value = 1;
  const bool writes = std::stoi(argv[2]) != 0;
  endpoint.inject(side.peer, 1, bytes_of(value), {.more = writes}).check();
  if (writes) (void)endpoint.async_write(side.peer, {}, bytes_of(value)).wait();
  const unsigned long lost = endpoint.flush(1s) == Errc::peer_restarted;
  unsigned long at_restart = 0, at_close = 0;
  while (const auto event = endpoint.next_event(300ms)) at_restart += event->lost_injects;
  say("posted");
  hear("closed");
  const unsigned long refused = endpoint.flush(1s) == Errc::peer_closed;
  while (const auto event = endpoint.next_event(300ms)) at_close += event->lost_injects;
  printf(
      "the restart lost %lu inject and its events counted %lu; the successor's close lost %lu and its event counted "
      "%lu\n",
      lost, at_restart, refused, at_close);
  return lost != at_restart || refused != at_close;
}
