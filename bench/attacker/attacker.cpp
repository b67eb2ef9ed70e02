#include "attacker.hpp"

#include "base/socket_address.hpp"
#include "wire/hello.hpp"

namespace sennit::bench {
namespace {

constexpr std::size_t kPacketBytes = 1472;

}  // namespace

Attacker::Attacker(const Address& victim, std::optional<Address> source)
    : victim_(victim), socket_(own_or_throw(socket(AF_INET, SOCK_DGRAM, 0), "open a UDP socket")) {
  if (!source) return;
  const int on = 1;
  const auto from = SocketAddress::from(*source);
  if (setsockopt(socket_.get(), IPPROTO_IP, IP_TRANSPARENT, &on, sizeof on) != 0 ||
      bind(socket_.get(), &from.generic, from.size()) != 0) {
    throw_system_error("send from " + source->to_string());
  }
}

void Attacker::send(Trick trick) {
  if (trick == Trick::hellos) {
    static const Secret key = Secret::from_text("not the job's key");
    const Address from = Address::ipv4(static_cast<std::uint32_t>(random_.next()), 1);
    return send(wire::sign({.nonce = random_.next(), .from = from, .to = victim_, .packet_bytes = kPacketBytes}, key));
  }
  if (trick == Trick::rebuffs) {
    return send(wire::make_rejection(random_.chance(0.5) ? wire::Kind::stateless_reset : wire::Kind::auth_reject,
                                     random_.next()));
  }
  std::array<std::uint64_t, kPacketBytes / 8> words;
  for (std::uint64_t& word : words) word = random_.next();
  const Bytes packet = bytes_of(words);
  if (trick == Trick::junk) return send(packet.first(random_.below(packet.size())));
  packet[wire::kPrefixBytes - 1] = std::byte(wire::Kind::session);
  wire::add_checksum(packet);
  send(packet);
}

void Attacker::send(ConstBytes packet) {
  const auto to = SocketAddress::from(victim_);
  if (sendto(socket_.get(), packet.data(), packet.size(), 0, &to.generic, to.size()) >= 0) bytes_sent_ += packet.size();
}

std::vector<std::size_t> Attacker::take_answers() {
  std::vector<std::size_t> sizes;
  for (;;) {
    SocketAddress from{};
    socklen_t from_size = sizeof from;
    const ssize_t size = recvfrom(socket_.get(), nullptr, 0, MSG_DONTWAIT | MSG_TRUNC, &from.generic, &from_size);
    if (size < 0) return sizes;
    // Others may still be sending to whoever had this port before us.
    if (to_address(from.generic) == victim_) sizes.push_back(size);
  }
}

}  // namespace sennit::bench
