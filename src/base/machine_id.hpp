// Tells which processes are on one machine, whichever of its adapters they use.
#pragma once

#include "sennit/address.hpp"

namespace sennit {

/// A hash of a kernel's boot and of a network namespace, or 0 where the IP address must stand for the machine.
using MachineId = std::uint32_t;

/// That of this process, which has this address. Each loopback address counts as a machine, since the only reason to
/// choose one is to try several on one.
MachineId own_machine_id(const Address& address);

/// A value that is the same for all processes of a machine. Nothing can be sent to it.
inline Address machine_of(const Address& address, MachineId id) {
  return id != 0 ? Address::ipv4(id, 0) : Address{address.ip};
}

}  // namespace sennit
