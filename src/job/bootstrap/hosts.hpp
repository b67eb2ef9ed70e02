#pragma once

#include <span>
#include <string>

#include "job/bootstrap/join_wait.hpp"
#include "sennit/address.hpp"

namespace sennit::bootstrap {

/// Looks up "HOST:PORT" for a process whose endpoints are at `own`. It keeps trying until the deadline, since a
/// Kubernetes pod's name appears only some time after the pod. Throws `Error`, also if the two differ in IP version.
Address resolve_root(const std::string& host_and_port, const Address& own, const JoinWait& wait);

/// Set by `sennit run`: "tcp" or "udp", whichever it speaks itself.
inline constexpr const char* kLauncherNetworkVariable = "SENNIT_JOB_NETWORK";
/// Whether a list of providers, as it was typed, names one besides `shm`.
bool has_network(std::string_view providers);
/// Throws `Error` if only one of this rank and its `sennit run` uses `tcp`, since neither would ever hear the other.
void require_launchers_network(const Settings& settings);

/// Moves the port of a root that comes from a launcher's variables into the range of the settings and, for `tcp`, off
/// that of PyTorch's store. A root that the user has named stays.
std::string root_within_ports(const std::string& host_and_port, const Settings& settings);
/// The port of "HOST:PORT", or 0 if the text is empty.
std::uint16_t port_of(const std::string& host_and_port);

/// What is known of why the root does not answer, to end a sentence with. Throws `Error` if it never will, as behind
/// NAT.
std::string obstacle_to_root(const Address& root);

/// The root's port, with no IP address, if its name does not resolve at present. Otherwise nothing.
std::optional<Address> unresolved_root(const std::string& host_and_port);

/// Chooses the value for `Settings::interface` that faces the job's other machines, which need not be that of the
/// default route. See `facing_address`. Empty if there is no clue. It waits for the first name as `resolve_root` does.
std::string interface_towards(const std::string& host_and_port, std::span<const std::string> hosts,
                              const JoinWait& wait);

/// Waits until this machine has a route to "HOST:PORT", as it has not while its link is down. Throws `Error`.
void await_route(const std::string& host_and_port, const JoinWait& wait);
/// Waits for at most `patience` until an interface with this IP address is up, and returns whether one is.
bool await_own_ip(const Address& own, Duration patience, const JoinWait& wait);

/// Whether the IP address is one of this machine's.
bool is_this_machine(const Address& address);

}  // namespace sennit::bootstrap
