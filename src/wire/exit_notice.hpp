// The word of an endpoint's own machine that the endpoint is gone, signed with the job's key. A witness says it
// (fabric/witness.hpp), and reliable/lifecycle/exit_proofs.hpp decides what it ends.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct ExitNotice {
  /// The size of a notice: no more than a path trial, so that it may be sent in answer to one.
  static constexpr std::size_t kBytes = 61;
  using Packet = std::array<std::byte, kBytes>;

  Address address;
  /// The incarnation of the endpoint that was at `address`, and will not be again in that epoch.
  std::uint64_t incarnation = 0;
  std::uint64_t last_words = 0;
  /// The id of a packet that found nobody at the address, or 0 if the notice answers none.
  std::uint64_t echo = 0;
  bool closed = false;  ///< Whether the endpoint closed in good order. Its process may then live on.
};

inline bool is_about_exit(ConstBytes packet) {
  return packet.size() == ExitNotice::kBytes &&
         (kind_of(packet) == Kind::exit_notice || kind_of(packet) == Kind::exit_query);
}

ExitNotice::Packet sign(const ExitNotice& notice, const Secret& job_key);
/// Decodes an exit notice. Returns nothing unless it is of this version, and signed with this key.
std::optional<ExitNotice> verify_exit_notice(ConstBytes packet, const Secret& job_key);

/// A packet whose only purpose is to be echoed by a notice. A live endpoint ignores it. It names the port for the
/// answer, since it may leave from one that receives nothing.
ExitNotice::Packet make_exit_query(std::uint64_t challenge, std::uint16_t own_port);

/// What a witness sends back for a packet that was addressed to an endpoint that has exited.
struct WitnessReply {
  /// Where its sender or relay receives: the IP address that it came from, with the port that it named, if any.
  Address to;
  std::vector<std::byte> packet;
};

/// What a witness answers, if anything, to a packet that found nobody at the notice's address. The answer is never
/// larger than the packet. So a small one gets a stateless reset, to which its sender replies with a hello.
/// A packet that came to another adapter does not show that the address is still vacant, and so is not echoed.
std::optional<WitnessReply> answer_for(ExitNotice notice, const Address& from, ConstBytes packet, const Secret& job_key,
                                       bool at_own_address = true);

}  // namespace sennit::wire
