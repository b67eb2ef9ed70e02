#include "base/naming.hpp"

#include <fmt/core.h>

namespace sennit {

std::string_view phrase_of(Operation operation) {
  switch (operation) {
    case Operation::send:
      return "send to";
    case Operation::receive:
      return "receive from";
    case Operation::peek:
      return "peek at";
    case Operation::discard:
      return "discard from";
    case Operation::read:
      return "read from";
    case Operation::write:
      return "write to";
    case Operation::atomic:
      return "atomic on";
    case Operation::collective:
      return "collective with";
    case Operation::watch:
      return "watch on";
    case Operation::remote_write:
      return "write by";
  }
  return "operation with";
}

std::string name_of(Peer peer, const Address& address) {
  if (peer == kAnyPeer) return "any peer";
  const std::string who = peer == kUnlistedPeer ? "an unlisted peer" : fmt::format("peer {}", std::int32_t(peer));
  return address == Address{} ? who : fmt::format("{} at {}", who, address.to_string());
}

}  // namespace sennit
