// Two threads open and close regions, while the main one forks children that call `exit`.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;

int main() {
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
}
