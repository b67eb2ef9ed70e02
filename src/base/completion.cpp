#include "sennit/completion.hpp"

#include <fmt/core.h>

#include "base/naming.hpp"
#include "base/obstacles.hpp"

namespace sennit {
namespace {

/// The cause and the remedy, with what is known of the way to an unreachable peer.
std::string cause_of(Status status, const Address& peer) {
  const std::string obstacle = status == Errc::peer_unreachable ? describe_obstacle(peer) : "";
  return obstacle.empty() ? status.describe() : "the peer is gone, paused or cut off: " + obstacle;
}

}  // namespace

std::string Completion::describe() const {
  if (operation == Operation::collective) {
    if (status.ok()) return "collective: done";
    return fmt::format("a collective failed: {} ({}); the group's `check` says more", name(status.code()),
                       status.describe());
  }
  std::string text = fmt::format("{} {}", phrase_of(operation), name_of(peer, address));
  if (operation <= Operation::discard && !untagged) text += fmt::format(", tag {:#x}", tag);
  if (status.ok()) return fmt::format("{}: {} bytes", text, operation == Operation::peek ? message_size : size);
  if (status == Errc::truncated && operation == Operation::receive) {
    text += fmt::format(", of {} bytes into a buffer of {}", message_size, size);
  } else if (operation == Operation::send && (status == Errc::truncated || status == Errc::too_large)) {
    text += fmt::format(", of {} bytes", message_size);
  }
  return fmt::format("{}, failed and {}: {} ({})", text, explain(status.outcome()), name(status.code()),
                     cause_of(status, address));
}

std::optional<int> Completion::failed_rank() const {
  if (status == Errc::revoked || !is_peer_failure(status.code())) return status.failed_rank();
  return peer == kAnyPeer || peer == kUnlistedPeer ? std::nullopt : std::optional(static_cast<int>(peer));
}

const Completion& Completion::check() const {
  if (!status.ok()) throw_error(status.code(), describe(), failed_rank());
  return *this;
}

std::string PeerEvent::describe() const {
  std::string text = name_of(peer, address);
  if (kind == Kind::failed) text += fmt::format(" failed: {} ({})", name(reason), cause_of(reason, address));
  if (kind == Kind::restarted) text += " restarted";
  if (kind == Kind::closing) text += " is closing its endpoint";
  if (kind == Kind::closed) text += " closed its endpoint";
  if (kind == Kind::rerouted) text += " is now reached by " + path.describe();
  if (lost_injects != 0) text += fmt::format("; {} injected operations may be lost", lost_injects);
  return text;
}

}  // namespace sennit
