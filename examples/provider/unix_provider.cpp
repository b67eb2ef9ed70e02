#include "unix_provider.hpp"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <random>
#include <string>
#include <system_error>

#include "sennit/status.hpp"

namespace example {
namespace {

constexpr std::size_t kPacketBytes = 8192;
constexpr std::size_t kPieces = 8;
constexpr std::size_t kQueuePackets = 10;    // The kernel's default for net.unix.max_dgram_qlen.
constexpr std::uint32_t kHost = 0x7f550001;  // 127.85.0.1: an address only has to be unique, and this one is not UDP's.

/// A name in the abstract namespace, which vanishes with its socket: a zero byte, then the address as text.
sockaddr_un name_of(const sennit::Address& address) {
  sockaddr_un name{AF_UNIX, {}};
  address.to_string().copy(name.sun_path + 1, sizeof name.sun_path - 2);
  return name;
}

class UnixProvider final : public sennit::DatagramProvider {
 public:
  UnixProvider() : socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {}
  UnixProvider(const UnixProvider&) = delete;
  ~UnixProvider() override { ::close(socket_); }

  bool bind(std::uint16_t port) {
    address_ = sennit::Address::ipv4(kHost, port);
    const sockaddr_un name = name_of(address_);
    return socket_ >= 0 && ::bind(socket_, reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
  }

  sennit::Address address() const override { return address_; }

  sennit::ProviderLimits limits() const override {
    return {.packet_bytes = kPacketBytes, .burst_pieces = kPieces, .receive_bytes = kQueuePackets * kPacketBytes};
  }

  std::size_t send(std::span<const sennit::Burst> bursts) override {
    for (const sennit::Burst& burst : bursts) {
      std::array<iovec, kPieces> pieces{};
      sockaddr_un to = name_of(burst.to);
      msghdr message{.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = pieces.data()};
      for (const sennit::BurstPiece& piece : burst.pieces) {
        pieces.at(message.msg_iovlen++) = {const_cast<std::byte*>(piece.bytes.data()), piece.bytes.size()};
      }
      // A peer that is full or gone is a lost packet. Waiting for it would hold up every other peer.
      ::sendmsg(socket_, &message, 0);
    }
    return bursts.size();
  }

  std::size_t receive(std::span<sennit::Arrival> arrivals) override {
    std::size_t count = 0;
    while (count < arrivals.size() && count < buffers_.size()) {
      sockaddr_un name{};
      socklen_t name_size = sizeof name - 1;  // The last byte stays zero, and ends the text.
      auto& buffer = buffers_[count];
      const ssize_t size =
          ::recvfrom(socket_, buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&name), &name_size);
      if (size < 0) break;
      if (const auto from = sennit::Address::parse(name.sun_path + 1)) {
        arrivals[count++] = {.from = *from, .bytes = std::span(buffer).first(size), .packet_bytes = kPacketBytes};
      }
    }
    return count;
  }

  int wait_descriptor() const override { return socket_; }

 private:
  int socket_;
  sennit::Address address_;
  std::array<std::array<std::byte, kPacketBytes>, kQueuePackets> buffers_;
};

}  // namespace

std::unique_ptr<sennit::DatagramProvider> make_unix_provider(const sennit::Settings& settings) {
  auto provider = std::make_unique<UnixProvider>();
  std::random_device random;
  for (int tries = settings.port == 0 ? 100 : 1; tries > 0; --tries) {
    if (provider->bind(settings.port == 0 ? 1 + random() % 65535 : settings.port)) return provider;
  }
  throw sennit::Error(sennit::Errc::system, "cannot bind a Unix socket: " + std::generic_category().message(errno) +
                                                " (try another SENNIT_PORT)");
}

}  // namespace example
