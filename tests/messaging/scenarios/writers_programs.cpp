#include <unistd.h>

#include <cstdio>
#include <deque>
#include <filesystem>
#include <sennit/sennit.hpp>
#include <thread>

#include "scenario/program.hpp"

using namespace sennit;
using namespace std::chrono_literals;

constexpr RegionKey kKey{7};

// Prints its identity, and reads its queue only once the folder `read` exists.
SENNIT_PROGRAM(busy_target) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const Endpoint endpoint(domain, peers, queue);
  const MemoryRegion region = domain.allocate(4096, {.key = kKey});
  puts(endpoint.identity().to_string().c_str());
  fflush(stdout);
  while (!std::filesystem::exists("read")) std::this_thread::sleep_for(10ms);
  while (true) (void)queue.next();
}

// many_writers TARGET ENDPOINTS: posts writes with immediate data, and lets the target read once they are held back.
SENNIT_PROGRAM(many_writers) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  const Peer target = peers.insert(Identity::parse(argv[1]).value());
  std::deque<Endpoint> writers;
  for (int i = std::stoi(argv[2]); i > 0; --i) writers.emplace_back(domain, peers, queue);
  const std::size_t total = 2'400'000;
  std::size_t posted = 0, ended = 0, refused = 0, failed = 0;
  const auto take = [&](Duration time) {
    const auto end = queue.next(time);
    if (end) ++ended, refused += end->status == Errc::out_of_resources, failed += !end->status.ok();
    return end.has_value();
  };
  while (ended < total) {
    Endpoint& writer = writers[posted / 200 % writers.size()];
    if (posted < total && writer.write(target, {kKey, 0}, bytes_of(total), {.data = 1}).ok()) {
      ++posted;
      while (posted % 20'000 == 0 && take(1ms)) continue;
    } else if (!take(3s)) {
      std::filesystem::create_directory("read");
    }
  }
  printf("%zu failed, %zu with out_of_resources\n", failed, refused);
  fflush(stdout);
  _exit(0);
}
