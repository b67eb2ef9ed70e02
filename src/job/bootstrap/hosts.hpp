#pragma once

#include <span>
#include <string>

#include "job/bootstrap/join_wait.hpp"
#include "sennit/address.hpp"

namespace sennit::bootstrap {

/// Looks up "HOST:PORT" for a process whose endpoints are at `own`. It keeps trying until the deadline, since a
/// Kubernetes pod's name appears only some time after the pod. Throws `Error`.
Address resolve_root(const std::string& host_and_port, const Address& own, const JoinWait& wait);

/// The root's port, with no IP address, if its name does not resolve at present. Otherwise nothing.
std::optional<Address> unresolved_root(const std::string& host_and_port);

/// Chooses the value for `Settings::interface` that faces the job's other machines, which need not be that of the
/// default route. It looks towards `host_and_port` or, if that is empty or loopback, towards the first such of `hosts`.
/// Empty if they give no clue. It waits for the first name as `resolve_root` does.
std::string interface_towards(const std::string& host_and_port, std::span<const std::string> hosts,
                              const JoinWait& wait);

/// Waits until this machine has a route to "HOST:PORT", as it has not while its link is down. Throws `Error`.
void await_route(const std::string& host_and_port, const JoinWait& wait);
/// Waits for at most `patience` until an interface with this IP address is up, and returns whether one is.
bool await_own_ip(const Address& own, Duration patience, const JoinWait& wait);

/// Whether the IP address is one of this machine's.
bool is_this_machine(const Address& address);

}  // namespace sennit::bootstrap
