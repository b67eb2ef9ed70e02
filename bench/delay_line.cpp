// delay-line MICROSECONDS TAP...: gives every packet that leaves through a tap device back to it, so much later.
// It stands in for netem, which many kernels lack. `netlab delay` starts it.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

struct Held {
  Clock::time_point due;
  std::string packet;
};

int open_tap(const char* name) {
  const int tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  std::strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (tap >= 0 && ioctl(tap, TUNSETIFF, &request) == 0) return tap;
  std::perror(name);
  std::exit(1);
}

void sleep_until_needed(int tap, const std::deque<Held>& line) {
  pollfd readable{.fd = tap, .events = POLLIN};
  const auto left = line.empty() ? std::chrono::seconds(1) : std::max(line.front().due - Clock::now(), {});
  const timespec timeout{left.count() / 1'000'000'000, left.count() % 1'000'000'000};
  ppoll(&readable, 1, &timeout, nullptr);
}

[[noreturn]] void relay(int tap, Clock::duration delay) {
  std::deque<Held> line;
  std::vector<char> buffer(1 << 17);
  for (;;) {
    // A burst goes in before any goes out, lest its packets' delays start late.
    for (ssize_t size; (size = read(tap, buffer.data(), buffer.size())) > 0;) {
      line.push_back({Clock::now() + delay, std::string(buffer.data(), size)});
    }
    for (; !line.empty() && line.front().due <= Clock::now(); line.pop_front()) {
      if (write(tap, line.front().packet.data(), line.front().packet.size()) < 0) std::perror("delay-line");
    }
    sleep_until_needed(tap, line);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) return std::fputs("usage: delay-line MICROSECONDS TAP...\n", stderr), 2;
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<std::jthread> relays;
  for (int tap = 2; tap < argc; ++tap) {
    relays.emplace_back(relay, open_tap(argv[tap]), std::chrono::microseconds(std::atol(argv[1])));
  }
}
