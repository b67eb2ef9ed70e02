// Plain TCP, with nothing on top: a connection for each sender, which starts with its rank.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <map>

#include "base/file_descriptor.hpp"
#include "bench/carrier.hpp"

namespace sennit::tool::bench {
namespace {

template <class Result>
Result checked(Result result, const char* call) {
  if (result < 0) throw_system_error(call);
  return result;
}

FileDescriptor open_socket() { return own_or_throw(socket(AF_INET6, SOCK_STREAM, 0), "open a TCP socket"); }

class TcpCarrier final : public Carrier {
 public:
  TcpCarrier(PeerGroup& group, const Payloads& payloads, bool first_contact)
      : rank_(group.rank()), payloads_(payloads), first_contact_(first_contact) {
    checked(listen(listener_.get(), SOMAXCONN), "listen");
    watch(listener_.get());
    sockaddr_in6 name{};
    socklen_t length = sizeof name;
    checked(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&name), &length), "getsockname");
    addresses_ = group.job().all_gather(Address{group.job().endpoint().address().ip, ntohs(name.sin6_port)});
  }

  void prepare(const Part& part) override {
    if (first_contact_) {
      incoming_.clear();
      outgoing_ = {};
      reported_ = {};
    }
    places_.clear();
    for (const int partner : part.partners) places_.emplace(partner, places_.size());
    for (auto& [descriptor, connection] : incoming_) connection.received = 0;
  }

  void move(const Part& part) override {
    if (part.partners.empty()) return;
    if (part.receives) return receive_all(part);
    if (!outgoing_) connect_to(addresses_[part.partners[0]]);
    for (std::size_t number = 0; number < part.messages; ++number) {
      write_all(payloads_.of(part.tag(rank_, number), part.size));
    }
  }

  Tally take_tally() override {
    tcp_info info{};
    socklen_t length = sizeof info;
    if (!outgoing_) return {};
    checked(getsockopt(outgoing_.get(), IPPROTO_TCP, TCP_INFO, &info, &length), "getsockopt");
    const tcp_info before = std::exchange(reported_, info);
    return {.packets = info.tcpi_segs_out - before.tcpi_segs_out,
            .retransmissions = info.tcpi_total_retrans - before.tcpi_total_retrans};
  }

 private:
  struct Connection {
    FileDescriptor socket;
    std::optional<int> sender{};
    std::size_t received = 0;
  };

  void watch(int descriptor) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    checked(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }

  void connect_to(const Address& address) {
    outgoing_ = open_socket();
    const int on = 1;
    setsockopt(outgoing_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    sockaddr_in6 name{};
    name.sin6_family = AF_INET6;
    name.sin6_port = htons(address.port);
    std::ranges::copy(address.ip, name.sin6_addr.s6_addr);
    checked(connect(outgoing_.get(), reinterpret_cast<sockaddr*>(&name), sizeof name), "connect");
    write_all(bytes_of(rank_));
  }

  void write_all(ConstBytes data) {
    while (!data.empty()) data = data.subspan(checked(send(outgoing_.get(), data.data(), data.size(), 0), "send"));
  }

  void receive_all(const Part& part) {
    std::array<epoll_event, 256> events;
    for (std::size_t left = part.partners.size() * part.messages * part.size; left > 0;) {
      const int count = checked(epoll_wait(poller_.get(), events.data(), events.size(), -1), "epoll_wait");
      for (const epoll_event& event : std::span(events).first(count)) {
        if (event.data.fd == listener_.get()) {
          accept_one();
        } else {
          left -= read_some(incoming_.at(int{event.data.fd}), part);
        }
      }
    }
  }

  void accept_one() {
    const int descriptor = checked(accept(listener_.get(), nullptr, nullptr), "accept");
    incoming_.emplace(descriptor, Connection{FileDescriptor(descriptor)});
    watch(descriptor);
  }

  std::size_t read_some(Connection& from, const Part& part) {
    if (!from.sender) {
      checked(recv(from.socket.get(), &from.sender.emplace(), sizeof(int), MSG_WAITALL), "recv");
      return 0;
    }
    std::byte* const start = part.buffer(places_.at(*from.sender), 0).data();
    const std::size_t count =
        checked(recv(from.socket.get(), start + from.received, part.messages * part.size - from.received, 0), "recv");
    if (count == 0) throw std::runtime_error("a sender closed its connection");
    from.received += count;
    return count;
  }

  int rank_;
  const Payloads& payloads_;
  bool first_contact_;
  FileDescriptor poller_{checked(epoll_create1(0), "epoll_create1")};
  FileDescriptor listener_ = open_socket();
  FileDescriptor outgoing_;
  std::vector<Address> addresses_;
  std::map<int, Connection> incoming_;  ///< By descriptor.
  std::map<int, std::size_t> places_;   ///< Of each sender's rank among the round's partners.
  tcp_info reported_{};
};

}  // namespace

std::unique_ptr<Carrier> make_tcp_carrier(PeerGroup& group, const Payloads& payloads, bool first_contact) {
  return std::make_unique<TcpCarrier>(group, payloads, first_contact);
}

}  // namespace sennit::tool::bench
