#include "chaos/lab/network_faults.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <future>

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

}  // namespace

NetworkFaults::NetworkFaults(const test::Netlab& lab, std::uint64_t seed) : prng_(seed, 0) {
  // In a thread of its own, since that stays in the switch's network.
  std::async(std::launch::async, [&] {
    lab.enter_switch();
    for (int host = 0; host < lab.hosts(); ++host) taps_.push_back(make_tap(host));
  }).get();
  for (int host = 0; host < lab.hosts(); ++host)
    lab.on_switch(fmt::format("ip link set w{} txqueuelen 10000 up", host));
  thread_ = std::jthread([this](const std::stop_token& stop) { blow(stop); });
}

NetworkFaults::~NetworkFaults() {
  thread_ = {};
  for (const int tap : taps_) close(tap);
}

std::string NetworkFaults::summary() const {
  return fmt::format(
      "{} packets delayed, {} duplicated, {} damaged, {} replayed; the injector was at most {:.3f} s behind",
      delayed_.load(), duplicated_.load(), damaged_.load(), replayed_.load(), seconds(longest_backlog_.load()));
}

void NetworkFaults::blow(const std::stop_token& stop) {
  // Every handshake waits for this thread, which needs a third of a core for 36 workers. With less, it would be an
  // outage that the check knows nothing of.
  if (setpriority(PRIO_PROCESS, gettid(), PRIO_MIN) != 0) std::perror("the fault injector's priority");
  std::vector<Instant> empty_at(taps_.size(), wall_clock());
  std::vector<pollfd> waiting;
  for (const int tap : taps_) waiting.push_back({tap, POLLIN, 0});
  std::array<char, 2048> buffer{};
  while (!stop.stop_requested()) {
    poll(waiting.data(), waiting.size(), 1);
    const Instant now = wall_clock();
    for (std::size_t host = 0; host < waiting.size(); ++host) {
      const pollfd& tap = waiting[host];
      int frames = 0;
      for (; tap.revents != 0 && frames < kFramesAtOnce; ++frames) {
        const ssize_t size = read(tap.fd, buffer.data(), buffer.size());
        if (size <= static_cast<ssize_t>(kKindAt)) break;
        take({tap.fd, std::string(buffer.data(), size)}, now);
      }
      longest_backlog_ = std::max(longest_backlog_.load(), now - empty_at[host]);
      if (frames < kFramesAtOnce) empty_at[host] = now;
    }
    for (; !held_.empty() && held_.begin()->first <= now; held_.erase(held_.begin())) {
      const Frame& frame = held_.begin()->second;
      if (write(frame.tap, frame.bytes.data(), frame.bytes.size()) < 0) std::perror("fault injector");
    }
  }
}

void NetworkFaults::take(Frame frame, Instant now) {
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

void NetworkFaults::damage(std::string& bytes) {
  ++damaged_;
  const std::size_t at = prng_.between(kPayloadAt, bytes.size() - 1);
  const std::size_t end = prng_.one_in(2) ? at + 1 : std::min(bytes.size(), at + 1 + prng_.below(64));
  for (std::size_t index = at; index < end; ++index) bytes[index] ^= static_cast<char>(1 << prng_.below(8));
  // A checksum of 0 is none, so the kernel passes the damage on.
  if (!prng_.one_in(8)) std::memset(&bytes[kUdpChecksumAt], 0, 2);
}

}  // namespace sennit::chaos
