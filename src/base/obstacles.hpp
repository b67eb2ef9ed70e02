// What this process has lately learnt about why packets do not reach a peer, so that an error can say it.
//
// It is only for people. None of it is proof, and a session fails by its deadline alone. The table has a fixed size,
// and all endpoints of the process share it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sennit/address.hpp"

namespace sennit {

enum class Obstacle : std::uint8_t {
  none,            ///< The peer has answered, so all that was known is forgotten.
  never_answered,  ///< The peer was given up without having sent a packet.
  translated,      ///< The peer says that a packet came with other addresses than it was sent with.
};

/// Records what the endpoint at `own` has found on the way to `peer`.
void note_obstacle(const Address& own, const Address& peer, Obstacle obstacle) noexcept;
/// Records that this machine's kernel has refused to send a packet, with this `errno`.
void note_send_error(const Address& own, const Address& peer, int error) noexcept;
/// Records that the network has returned a packet, with this `errno`.
void note_rejection(const Address& own, const Address& peer, int error) noexcept;

/// Whether our packets have kept reaching the peer through NAT, while none of its answers has come.
bool is_cut_off_by_nat(const Address& peer);

/// What to do if this machine's kernel refuses to send with this `errno`.
std::string_view remedy_for_send_error(int error);
/// The cause and the remedy in words, or nothing if none is known.
std::string describe_obstacle(const Address& peer);

}  // namespace sennit
