#include "sennit/completion.hpp"

#include <fmt/core.h>

#include "base/naming.hpp"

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
    case Operation::remote_write:
      return "write by";
  }
  return "operation with";
}

std::string name_of(Peer peer, const Address& address) {
  if (peer == kAnyPeer) return "any peer";
  const std::string who = peer == kUnlistedPeer ? "an unlisted peer" : fmt::format("peer {}", std::uint32_t(peer));
  return address == Address{} ? who : fmt::format("{} at {}", who, address.to_string());
}

std::string Completion::describe() const {
  std::string text = fmt::format("{} {}", phrase_of(operation), name_of(peer, address));
  if (operation <= Operation::discard && !untagged) text += fmt::format(", tag {:#x}", tag);
  if (status.ok()) return fmt::format("{}: {} bytes", text, operation == Operation::peek ? message_size : size);
  return fmt::format("{}, failed and {}: {} ({})", text, explain(status.outcome()), name(status.code()),
                     explain(status.code()));
}

const Completion& Completion::check() const {
  if (!status.ok()) throw Error(status.code(), describe());
  return *this;
}

std::string PeerEvent::describe() const {
  std::string text = name_of(peer, address);
  if (kind == Kind::failed) text += fmt::format(" failed: {} ({})", name(reason), explain(reason));
  if (kind == Kind::restarted) text += " restarted";
  if (kind == Kind::closed) text += " closed its endpoint";
  if (lost_injects != 0) text += fmt::format("; {} injected operations may be lost", lost_injects);
  return text;
}

}  // namespace sennit
