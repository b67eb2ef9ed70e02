// What each way of using a kernel UDP socket costs. The variants take turns, and each line is a median.
//
//   g++ -O2 -std=c++20 -fno-builtin-memcpy socket_costs.cpp -lisal -luring -o socket_costs
//   socket_costs pingpong|stream PID0 PID1      as root; the process ids of netlab's hosts 0 and 1
#include <arpa/inet.h>
#include <fcntl.h>
#include <isa-l/crc.h>
#include <liburing.h>
#include <netinet/udp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
void pin(int cpu) {
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  sched_setaffinity(0, sizeof only, &only);
}
const int kCpu = sched_getcpu();
void set(int fd, int level, int name, int value) { setsockopt(fd, level, name, &value, sizeof value); }

struct Side {
  std::string variant;
  bool has(const char* word) const { return variant.find(word) != std::string::npos; }
  const bool connected = has("connected"), by_msg = has("sendmsg"), by_mmsg = has("sendmmsg"), uring = has("uring"),
             rmsg = has("recvmsg"), rmmsg1 = has("recvmmsg1"), rmmsg8 = has("recvmmsg8"), zerocopy = has("zerocopy");
  int fd = -1, poller = -1;
  sockaddr_in self{}, peer{};
  io_uring ring{};
  std::vector<char> space = std::vector<char>(8 << 16);
  mmsghdr in[8]{};
  iovec slots[8];
  sockaddr_in from[8];
  alignas(8) char control[8][64];

  void open(const char* pid, const char* ip) {
    const int net = ::open(("/proc/" + std::string(pid) + "/ns/net").c_str(), O_RDONLY);
    setns(net, CLONE_NEWNET), close(net);
    fd = socket(AF_INET, SOCK_DGRAM, 0);
    self = {AF_INET, 0, {inet_addr(ip)}, {}};
    socklen_t size = sizeof self;
    bind(fd, (sockaddr*)&self, size), getsockname(fd, (sockaddr*)&self, &size);
    set(fd, SOL_SOCKET, SO_RCVBUF, 4 << 20), set(fd, SOL_SOCKET, SO_SNDBUF, 4 << 20);
    set(fd, SOL_UDP, UDP_GRO, !has("nogro"));
    set(fd, IPPROTO_IP, IP_MTU_DISCOVER, has("pmtu-want") ? IP_PMTUDISC_WANT : has("pmtu-probe") ? IP_PMTUDISC_PROBE : IP_PMTUDISC_DO);
    set(fd, SOL_SOCKET, SO_TIMESTAMPNS, has("stamps")), set(fd, SOL_SOCKET, SO_ZEROCOPY, zerocopy);
    epoll_event event{EPOLLIN, {}};
    if (has("epoll")) epoll_ctl(poller = epoll_create1(0), EPOLL_CTL_ADD, fd, &event);
    if (uring) io_uring_queue_init(8, &ring, 0);
    for (int i = 0; i < 8; ++i) slots[i] = {&space[i << 16], 1 << 16};
  }
  ~Side() {
    close(fd), close(poller);
    if (uring) io_uring_queue_exit(&ring);
  }

  void send(iovec* pieces, size_t count) {
    mmsghdr m{{connected ? nullptr : &peer, connected ? 0u : 16u, pieces, count, nullptr, 0, 0}, 0};
    if (uring) {
      io_uring_prep_sendmsg(io_uring_get_sqe(&ring), fd, &m.msg_hdr, 0);
      io_uring_submit_and_wait(&ring, 1), io_uring_cq_advance(&ring, 1);
    } else if (by_mmsg) sendmmsg(fd, &m, 1, 0);
    else if (by_msg || count > 1) sendmsg(fd, &m.msg_hdr, zerocopy ? MSG_ZEROCOPY : 0);
    else sendto(fd, pieces->iov_base, pieces->iov_len, zerocopy ? MSG_ZEROCOPY : 0, (sockaddr*)m.msg_hdr.msg_name, m.msg_hdr.msg_namelen);
    msghdr notice{};
    if (zerocopy) recvmsg(fd, &notice, MSG_ERRQUEUE | MSG_DONTWAIT);
  }

  int receive() {
    for (int i = 0; i < (rmmsg8 ? 8 : 1); ++i) in[i].msg_hdr = {&from[i], 16, &slots[i], 1, control[i], 64, 0};
    if (rmmsg1 || rmmsg8) return recvmmsg(fd, in, rmmsg8 ? 8 : 1, MSG_DONTWAIT, nullptr);
    const long size = rmsg ? recvmsg(fd, &in[0].msg_hdr, MSG_DONTWAIT) : recv(fd, space.data(), 1 << 16, MSG_DONTWAIT);
    return in[0].msg_len = size, size > 0;
  }
};

double pingpong(Side& a, Side& b) {
  std::vector<double> trips(1000);
  char message[40]{};
  iovec piece{message, sizeof message};
  std::jthread server([&] {
    pin(kCpu ^ 2);
    for (size_t i = 0; i < trips.size(); ++i, b.send(&piece, 1)) while (b.receive() <= 0) {}
  });
  for (double& trip : trips) {
    const double start = now();
    for (a.send(&piece, 1); a.receive() <= 0;) {}
    trip = now() - start;
  }
  std::ranges::sort(trips);
  return trips[trips.size() / 2] / 2 * 1e6;
}

double stream(Side& a, Side& b) {
  constexpr size_t kRegion = 64 << 20, kPayload = 1440, kPacket = 1472;
  static std::vector<unsigned char> source(kRegion + (1 << 20), 7), target(source);
  const size_t packets = a.has("burst11") ? 11 : a.has("burst22") ? 22 : 44;
  const bool gather = a.has("gather"), copy_first = !a.has("crc-first"), sleeps = a.has("sleeping");
  set(a.fd, SOL_UDP, UDP_SEGMENT, kPacket);
  std::atomic<bool> over = false;
  size_t total = 0;
  std::thread receiver([&] {
    pin(kCpu ^ 2);
    for (epoll_event event; !over;) {
      const int count = b.receive();
      if (count <= 0 && sleeps) epoll_wait(b.poller, &event, 1, 1);
      for (int i = 0; i < count; ++i) {
        for (size_t at = 0; at < b.in[i].msg_len; at += kPacket, total += kPayload) {
          auto* packet = static_cast<unsigned char*>(b.slots[i].iov_base) + at;
          crc32_iscsi(packet + 4, kPacket - 4, 0), memcpy(&target[total % kRegion], packet + 32, kPayload);
        }
      }
    }
  });
  std::vector<unsigned char> burst(44 * kPacket);
  iovec pieces[88], whole{burst.data(), packets * kPacket};
  const double start = now();
  for (size_t offset = 0; now() - start < 0.05; offset = (offset + packets * kPayload) % kRegion) {
    for (size_t i = 0; i < packets; ++i) {
      unsigned char *data = &source[offset + i * kPayload], *header = &burst[i * (gather ? 32 : kPacket)];
      if (!gather && copy_first) memcpy(header + 32, data, kPayload);
      const unsigned crc = crc32_iscsi(gather || !copy_first ? data : header + 32, kPayload, crc32_iscsi(header + 4, 28, 0));
      if (!gather && !copy_first) memcpy(header + 32, data, kPayload);
      memcpy(header, &crc, 4);
      pieces[2 * i] = {header, 32}, pieces[2 * i + 1] = {data, kPayload};
    }
    gather ? a.send(pieces, 2 * packets) : a.send(&whole, 1);
  }
  over = true;
  const double seconds = now() - start;
  receiver.join();
  return total / seconds / 1e9;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  pin(kCpu);
  const bool ping = argv[1][0] == 'p';
  std::vector<std::string> variants(argv + 4, argv + argc);
  if (variants.empty() && ping) {
    variants = {"connected", "plain", "pmtu-want", "pmtu-probe", "sendmsg", "sendmmsg", "uring", "recvmsg", "recvmmsg1",
                "recvmmsg8", "recvmsg stamps", "epoll", "sendmmsg recvmmsg8 stamps", "sendmmsg recvmmsg8 stamps epoll"};
  } else if (variants.empty()) {
    variants = {"connected", "plain", "crc-first", "gather", "zerocopy", "uring", "burst22", "burst11", "nogro",
                "recvmmsg8", "recvmmsg8 stamps", "epoll", "epoll sleeping"};
  }
  const auto run = [&](const std::string& variant) {
    Side a{variant}, b{variant};
    a.open(argv[2], "10.201.0.1"), b.open(argv[3], "10.201.0.2");
    a.peer = b.self, b.peer = a.self;
    if (a.connected) connect(a.fd, (sockaddr*)&a.peer, 16), connect(b.fd, (sockaddr*)&b.peer, 16);
    return ping ? pingpong(a, b) : stream(a, b);
  };
  // Virtual cores drift nearer and farther, so each run is compared with a run of the first variant just before it.
  for (const std::string& variant : variants) {
    std::vector<double> ratios(ping ? 41 : 11), values;
    for (double& ratio : ratios) {
      const double base = run(variants[0]);
      ratio = values.emplace_back(run(variant)) / base;
    }
    std::ranges::sort(ratios), std::ranges::sort(values);
    const size_t n = ratios.size();
    printf("%-34s %.3f %s  ratio %.3f (quartiles %.3f-%.3f)\n", variant.c_str(), values[n / 2], ping ? "us" : "GB/s",
           ratios[n / 2], ratios[n / 4], ratios[n * 3 / 4]);
  }
}
