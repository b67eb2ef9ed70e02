// How sockets share a range of ports.
#pragma once

#include <cstdint>
#include <functional>

#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit {

/// While there are any, endpoints get even ports. Flows get odd ones, and give way to an endpoint that asks for theirs.
/// A flow at the port of an endpoint that has just died would hide that exit, and its last words, from all who ask
/// there.
enum class PortUse : std::uint8_t { endpoint, flow };

inline PortUse use_of(std::uint16_t port) { return port % 2 == 0 ? PortUse::endpoint : PortUse::flow; }

/// Offers `take` the ports of the range that are meant for this use, until it returns true, and returns whether it did.
/// It begins at random, so that processes seldom collide and a port is seldom used again soon.
bool take_port(const PortRange& range, PortUse use, const std::function<bool(std::uint16_t)>& take);
/// The same, but goes on to the other ports.
bool take_any_port(const PortRange& range, PortUse use, const std::function<bool(std::uint16_t)>& take);

/// The port of the range that stands for `port`, which all processes work out alike. It is one that endpoints take
/// last.
std::uint16_t moved_into(const PortRange& range, std::uint16_t port);

/// Throws the `Error` for a `bind` to `wanted` that has failed with the current `errno`.
[[noreturn]] void throw_bind_error(const Address& wanted, const PortRange& range);

}  // namespace sennit
