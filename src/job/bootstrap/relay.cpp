#include "job/bootstrap/relay.hpp"

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::bootstrap {

Address Relay::address_for(const Address& root, JobName name) {
  // In 127.64.0.0/10, where no endpoint of an application is. Two jobs all but never share an address.
  std::uint64_t hash = 0;
  for (const auto word : {load<std::uint64_t>(&root.ip[0]), load<std::uint64_t>(&root.ip[8]), name})
    hash = mix(hash ^ word);
  return Address::ipv4(0x7f400000 | (hash & 0x3ffffe), root.port);
}

std::unique_ptr<Relay> Relay::try_open(Domain& domain, const Address& address) try {
  return std::make_unique<Relay>(domain, address);
} catch (const Error&) {
  return nullptr;
}

Relay::Relay(Domain& domain, const Address& address) : mailbox_(domain, address) {
  mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
}

std::optional<Request> Relay::next() {
  while (const auto transfer = mailbox_.next(now())) {
    if (!transfer->received(kRequestTag)) continue;
    mailbox_.expect(std::nullopt, kRequestTag, Request::kMaxBytes);
    return decode_request(*transfer->message);
  }
  return std::nullopt;
}

void Relay::tell(const Member& member, const Notice& notice) {
  if (!mailbox_.owes_too_much()) mailbox_.answer(member.rank_address.joining(), Notice{notice.reason, {member}});
}

}  // namespace sennit::bootstrap
