#include "providers/udp/bounces.hpp"

#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <ctime>
// After <ctime>, since it uses `timespec` without declaring it.
#include <linux/errqueue.h>

#include "base/obstacles.hpp"
#include "base/socket_address.hpp"
#include "base/uncancelable.hpp"

namespace sennit::udp {
namespace {

// So that a flood of other errors cannot keep the caller from its packets.
constexpr int kMostErrorsInCall = 64;

struct ErrorReport {
  sock_extended_err error;
  SocketAddress offender;
};

bool is_error_report(const cmsghdr& note) {
  return (note.cmsg_level == IPPROTO_IP && note.cmsg_type == IP_RECVERR) ||
         (note.cmsg_level == IPPROTO_IPV6 && note.cmsg_type == IPV6_RECVERR);
}

// A router that rejects the packet gives its own address, and says nothing about the process.
bool says_port_is_closed(const ErrorReport& report, const Address& destination) {
  const auto& [error, offender] = report;
  const bool closed = error.ee_origin == SO_EE_ORIGIN_ICMP
                          ? error.ee_type == ICMP_DEST_UNREACH && error.ee_code == ICMP_PORT_UNREACH
                          : error.ee_origin == SO_EE_ORIGIN_ICMP6 && error.ee_type == ICMP6_DST_UNREACH &&
                                error.ee_code == ICMP6_DST_UNREACH_NOPORT;
  return closed && to_address(offender.generic).ip == destination.ip;
}

}  // namespace

void Bounces::enable(int descriptor, const Address& local) {
  const int on = 1;
  ::setsockopt(descriptor, local.is_ipv4() ? IPPROTO_IP : IPPROTO_IPV6, local.is_ipv4() ? IP_RECVERR : IPV6_RECVERR,
               &on, sizeof on);
}

std::optional<Arrival> Bounces::next(int descriptor, Bytes space) {
  suspected_.store(false, std::memory_order_relaxed);  // Before looking, or another thread's suspicion could be lost.
  std::optional<Arrival> bounce = next_of(descriptor, space);
  for (std::size_t i = 0; !bounce && i < flow_count_.load(std::memory_order_acquire); ++i)
    bounce = next_of(flows_[i], space);
  return bounce;
}

std::optional<Arrival> Bounces::next_of(int descriptor, Bytes space) {
  const Uncancelable uncancelable;
  for (int i = 0; i < kMostErrorsInCall; ++i) {
    SocketAddress destination{};
    iovec quoted{space.data(), space.size()};
    alignas(cmsghdr) std::byte control[4 * CMSG_SPACE(sizeof(ErrorReport))]{};
    msghdr message{&destination, sizeof destination, &quoted, 1, control, sizeof control, 0};
    const ssize_t size = ::recvmsg(descriptor, &message, MSG_ERRQUEUE);
    if (size < 0) break;
    suspect();
    const Address to = to_address(destination.generic);
    for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
      if (!is_error_report(*note)) continue;
      const auto report = load<ErrorReport>(CMSG_DATA(note));
      if (report.error.ee_errno == EMSGSIZE)
        return Arrival{.from = to, .packet_bytes = 1, .bounced = true, .too_large = true};
      if (!says_port_is_closed(report, to)) {
        note_rejection(own_, to, static_cast<int>(report.error.ee_errno));
      } else if (size != 0) {
        return Arrival{.from = to, .bytes = space.first(size), .packet_bytes = std::size_t(size), .bounced = true};
      }
    }
  }
  return std::nullopt;
}

}  // namespace sennit::udp
