// What plain UDP carries between real machines that all send to each other at once: the bound for a job on them.
//
//   udp-mesh INDEX PORT START_EPOCH_SECONDS HOST...
//
// Run it on every machine with only INDEX differing. From the start time on, each machine sends full packets in
// offloaded bursts to the others in turn. Nothing is acknowledged or sent again. The offered rate rises every few
// seconds, and a line for each rate says what arrived here. The highest mean over all machines is the bound.
#include <netdb.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;

constexpr int kPacketBytes = 1472, kBurstPackets = 16;
constexpr auto kTimeAtEachRate = 2s;
constexpr std::array kOfferedMegabytes{20, 40, 60, 80, 100, 130, 160, 200, 300, 500};

sockaddr_in resolve(const char* host, const char* port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host, port, &hints, &found) != 0) {
    std::fprintf(stderr, "no host is called %s\n", host);
    std::exit(1);
  }
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  return address;
}

int open_socket(const sockaddr_in& own) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0), on = 1, buffer_bytes = 16 << 20;
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  setsockopt(descriptor, SOL_UDP, UDP_GRO, &on, sizeof on);
  setsockopt(descriptor, SOL_UDP, UDP_SEGMENT, &kPacketBytes, sizeof kPacketBytes);
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) {
    std::perror("bind");
    std::exit(1);
  }
  return descriptor;
}

}  // namespace

int main(int count, char** words) {
  if (count < 6) return std::fputs("usage: udp-mesh INDEX PORT START_EPOCH_SECONDS HOST...\n", stderr), 2;
  const auto index = std::strtoul(words[1], nullptr, 10);
  std::vector<sockaddr_in> hosts;
  for (int i = 4; i < count; ++i) hosts.push_back(resolve(words[i], words[2]));
  const int descriptor = open_socket(hosts.at(index));
  hosts.erase(hosts.begin() + static_cast<std::ptrdiff_t>(index));

  static std::atomic<long> received = 0;
  std::thread([descriptor] {
    for (std::vector<char> space(1 << 16);;) received += recv(descriptor, space.data(), space.size(), 0);
  }).detach();

  const std::vector<char> burst(std::size_t{kPacketBytes} * kBurstPackets);
  Clock::time_point begin{std::chrono::seconds(std::strtol(words[3], nullptr, 10))};
  std::size_t turn = index;
  for (const int offered : kOfferedMegabytes) {
    const auto end = begin + kTimeAtEachRate;
    const std::chrono::nanoseconds gap(burst.size() * 1000 / offered);
    for (auto next = begin; next < end && Clock::now() < end; next += gap) {
      std::this_thread::sleep_until(next);
      const sockaddr_in& to = hosts[turn++ % hosts.size()];
      sendto(descriptor, burst.data(), burst.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
    std::printf("{\"offered_mb_s\": %d, \"received_mb_s\": %.1f}\n", offered,
                static_cast<double>(received.exchange(0)) / 1e6 / kTimeAtEachRate.count());
    begin = end;
  }
}
