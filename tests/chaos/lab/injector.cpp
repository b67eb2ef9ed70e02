#include "chaos/lab/injector.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <vector>

#include "chaos/prng.hpp"
#include "chaos/record/entry.hpp"

namespace sennit::chaos {
namespace {

constexpr std::size_t kUdpChecksumAt = 14 + 20 + 6;
constexpr std::size_t kPayloadAt = kUdpChecksumAt + 2;
/// Where a packet says whether it belongs to a session (docs/internals/protocol.md). Handshakes make the most dangerous
/// replays.
constexpr std::size_t kKindAt = kPayloadAt + 12;
constexpr Instant kLatestReplay = 30 * kSecond;
constexpr int kFramesAtOnce = 64;

int make_tap(int host) {
  const int tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  ifreq request{};
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "w{}", host);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (tap < 0 || ioctl(tap, TUNSETIFF, &request) != 0) throw std::runtime_error("cannot make a tap device");
  return tap;
}

class Injector {
 public:
  explicit Injector(std::uint64_t seed) : prng_(seed, 0) {}

  void run(const std::vector<int>& taps);

 private:
  struct Frame {
    int tap;
    std::string bytes;
  };

  void take(Frame frame, Instant now);
  void damage(std::string& bytes);

  Prng prng_;
  std::multimap<Instant, Frame> held_;
  std::uint64_t delayed_ = 0, duplicated_ = 0, damaged_ = 0, replayed_ = 0;
  Instant longest_backlog_ = 0;  ///< The longest time for which a tap was not emptied.
};

void Injector::run(const std::vector<int>& taps) {
  // Every handshake waits for this process, which needs a third of a core for 36 workers. With less, it would be an
  // outage that the check knows nothing of.
  if (setpriority(PRIO_PROCESS, 0, PRIO_MIN) != 0) std::perror("the fault injector's priority");
  std::vector<Instant> empty_at(taps.size(), wall_clock());
  std::vector<pollfd> waiting;
  for (const int tap : taps) waiting.push_back({tap, POLLIN, 0});
  const pollfd& input = waiting.emplace_back(pollfd{STDIN_FILENO, POLLIN, 0});
  std::array<char, 2048> buffer{};
  while (input.revents == 0) {
    poll(waiting.data(), waiting.size(), 1);
    const Instant now = wall_clock();
    for (std::size_t host = 0; host < taps.size(); ++host) {
      const pollfd& tap = waiting[host];
      int frames = 0;
      for (; tap.revents != 0 && frames < kFramesAtOnce; ++frames) {
        const ssize_t size = read(tap.fd, buffer.data(), buffer.size());
        if (size <= static_cast<ssize_t>(kKindAt)) break;
        take({tap.fd, std::string(buffer.data(), size)}, now);
      }
      longest_backlog_ = std::max(longest_backlog_, now - empty_at[host]);
      if (frames < kFramesAtOnce) empty_at[host] = now;
    }
    for (; !held_.empty() && held_.begin()->first <= now; held_.erase(held_.begin())) {
      const Frame& frame = held_.begin()->second;
      if (write(frame.tap, frame.bytes.data(), frame.bytes.size()) < 0) std::perror("fault injector");
    }
  }
  fmt::print("{} packets delayed, {} duplicated, {} damaged, {} replayed; the injector was at most {:.3f} s behind\n",
             delayed_, duplicated_, damaged_, replayed_, seconds(longest_backlog_));
}

void Injector::take(Frame frame, Instant now) {
  const bool handshake = (frame.bytes[kKindAt] & 0x0f) != 0;
  if (prng_.one_in(handshake ? 2 : 8)) {
    ++replayed_;
    held_.emplace(now + prng_.between(0, prng_.one_in(2) ? kSecond : kLatestReplay), frame);
  }
  if (prng_.one_in(4)) {
    ++duplicated_;
    held_.emplace(now + prng_.between(0, 2 * kMillisecond), frame);
  }
  if (prng_.one_in(6)) damage(frame.bytes);
  ++delayed_;
  held_.emplace(now + (prng_.one_in(2) ? 0 : prng_.between(0, (prng_.one_in(20) ? 50 : 2) * kMillisecond)), frame);
}

void Injector::damage(std::string& bytes) {
  ++damaged_;
  const std::size_t at = prng_.between(kPayloadAt, bytes.size() - 1);
  const std::size_t end = prng_.one_in(2) ? at + 1 : std::min(bytes.size(), at + 1 + prng_.below(64));
  for (std::size_t index = at; index < end; ++index) bytes[index] ^= static_cast<char>(1 << prng_.below(8));
  // A checksum of 0 is none, so the kernel passes the damage on.
  if (!prng_.one_in(8)) std::memset(&bytes[kUdpChecksumAt], 0, 2);
}

}  // namespace

void inject_faults(int hosts, std::uint64_t seed) {
  std::vector<int> taps;
  for (int host = 0; host < hosts; ++host) taps.push_back(make_tap(host));
  std::puts("ready");
  std::fflush(stdout);
  Injector(seed).run(taps);
}

}  // namespace sennit::chaos
