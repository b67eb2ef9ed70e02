#include "providers/udp/spare_sockets.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/byte_order.hpp"
#include "base/clock.hpp"

namespace sennit::udp {
namespace {

constexpr std::uint32_t kSpread = 0x9e3779b1, kSpreadShift = 16;

/// The kernel numbers the sockets of an address as they are bound. Number 0 is left out, since it may be a flow's
/// socket that was there before ours. So the first socket mostly only sends.
bool deal_out(int socket, bool is_ipv4, std::size_t spares) {
  // The last four bytes of the sender's address, and its port if the IP header has no options.
  const std::uint32_t ip_at = SKF_NET_OFF + (is_ipv4 ? 12 : 20), port_at = SKF_NET_OFF + (is_ipv4 ? 20 : 40);
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, SpareSockets::kMostSmallBytes, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, std::uint32_t(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_STMT(BPF_JMP | BPF_JA, 6),
      // As `socket_for` does.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, ip_at),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, port_at),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kSpread),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, kSpreadShift),

      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<std::uint32_t>(spares)),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog program{steps.size(), steps.data()};
  return ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) == 0;
}

}  // namespace

SpareSockets::SpareSockets(int first, const Address& own, std::size_t count,
                           const std::function<FileDescriptor()>& open)
    : any_readable_(FileDescriptor::not_inherited([] { return ::epoll_create1(EPOLL_CLOEXEC); })) {
  const auto watch = [this](int socket) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
    return ::epoll_ctl(any_readable_.get(), EPOLL_CTL_ADD, socket, &event) == 0;
  };
  const std::size_t most_descriptors = quarter_of_descriptors();
  for (bool goes_on = watch(first); goes_on && sockets_.size() < std::min(count, kMostSpareSockets);) {
    FileDescriptor spare = open();
    goes_on = spare && std::cmp_less(spare.get(), most_descriptors) && watch(spare.get());
    if (goes_on) sockets_.push_back(std::move(spare));
  }
  if (sockets_.size() < 2 || !deal_out(first, own.is_ipv4(), sockets_.size())) *this = {};
}

int SpareSockets::socket_for(const Address& sender) const {
  const std::uint32_t ip = ntohl(load<std::uint32_t>(std::as_bytes(std::span(sender.ip)).last<4>().data()));
  return sockets_[((ip + sender.port) * kSpread >> kSpreadShift) % sockets_.size()].get();
}

int ArrivalOrder::next() {
  if (being_read_ >= 0) add_head(std::exchange(being_read_, -1));
  const auto oldest = [this] {
    return std::ranges::min_element(heads_.data(), &heads_[0] + count_, {}, &Head::arrived);
  };
  if (count_ == 0 || oldest()->arrived > horizon_) find_heads();
  if (count_ == 0) return -1;
  const int socket = std::exchange(*oldest(), heads_[count_ - 1]).socket;
  if (--count_ != 0) being_read_ = socket;
  return socket;
}

void ArrivalOrder::find_heads() {
  std::array<epoll_event, kMostSpareSockets + 1> events;
  const long ready = ::syscall(SYS_epoll_pwait, any_readable_, events.data(), events.size(), 0, nullptr, 0);
  count_ = 0;
  for (const epoll_event& event : std::span(events).first(std::max(ready, 0L))) {
    if ((event.events & EPOLLERR) != 0) [[unlikely]] {
      int error = 0;
      socklen_t size = sizeof error;
      ::getsockopt(event.data.fd, SOL_SOCKET, SO_ERROR, &error, &size);  // That clears it.
      bounces_.suspect();
    }
    if ((event.events & EPOLLIN) == 0) continue;
    if (ready == 1) {
      heads_[count_++] = {event.data.fd, {}};
    } else {
      add_head(event.data.fd);
    }
  }
  horizon_ = {};
  for (const Head& head : std::span(heads_).first(count_)) horizon_ = std::max(horizon_, head.arrived);
}

void ArrivalOrder::add_head(int socket) {
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(timespec))];  // The timestamp is the first note.
  msghdr message{nullptr, 0, nullptr, 0, control, sizeof control, 0};
  if (::syscall(SYS_recvmsg, socket, &message, MSG_PEEK) < 0) {
    if (errno != EAGAIN) bounces_.suspect();
    return;
  }
  const bool has_stamp =
      message.msg_controllen == sizeof control && load<cmsghdr>(control).cmsg_type == SCM_TIMESTAMPNS;
  heads_[count_++] = {socket, has_stamp ? to_duration(load<timespec>(&control[CMSG_LEN(0)])) : Duration{}};
}

}  // namespace sennit::udp
