#include "job/bootstrap/relay.hpp"

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::bootstrap {

Address Relay::address_for(const Address& root) {
  // In 127.64.0.0/10, where no endpoint of an application is. Two jobs all but never share an address.
  const std::uint64_t hash = mix(mix(load<std::uint64_t>(&root.ip[0])) ^ load<std::uint64_t>(&root.ip[8]));
  return Address::ipv4(0x7f400000 | (hash & 0x3ffffe), root.port);
}

std::unique_ptr<Relay> Relay::try_open(Domain& domain, const Address& root) try {
  return std::make_unique<Relay>(domain, address_for(root));
} catch (const Error&) {
  return nullptr;
}

Relay::Relay(Domain& domain, const Address& address) : mailbox_(domain, address) {
  mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
}

std::vector<Member> Relay::collect() {
  std::vector<Member> members;
  while (const auto transfer = mailbox_.next(now())) {
    if (!transfer->received(kRequestTag)) continue;
    mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
    const auto request = decode_request(*transfer->message);
    if (request) members.insert(members.end(), request->members.begin(), request->members.end());
  }
  return members;
}

void Relay::confirm(const Member& member) { mailbox_.send(member.rank_address.control(), kConfirmationTag, Message()); }

}  // namespace sennit::bootstrap
