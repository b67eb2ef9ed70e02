// Which of this machine's addresses faces the other machines of a job. On a head node that is not the default route's.
#pragma once

#include <istream>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/interface.hpp"

namespace sennit {

/// The addresses of a host. Those to which there is a route come first, then those that are not loopback, then IPv4.
/// So machines with both IP versions all choose the same.
std::vector<Address> addresses_of_host(const std::string& host);

/// The IP address from which the kernel would send to `other`, if there is a route.
std::optional<Address> source_towards(const Address& other);

/// What is known of where a job's machines are.
struct JobLocation {
  std::optional<Address> root;           ///< Where the ranks meet, as this machine resolves it.
  std::span<const std::string> hosts{};  ///< The names of some of the machines, perhaps with this one among them.
  std::uint16_t launcher_port = 0;  ///< A TCP port at which the launcher's processes meet, as that of PyTorch's store.
};

/// The first of these that exists, or nothing:
///
/// 1. our address towards the root, unless that is loopback, as a machine's own name is on Debian;
/// 2. our address towards another of the hosts;
/// 3. the address at which other machines are connected to the launcher's port;
/// 4. the address of our own name among the hosts;
/// 5. the address in whose subnet /etc/hosts lists the most other machines.
std::optional<Address> facing_address(const JobLocation& job);

/// The address of the interface in whose subnet a hosts file lists the most other machines, if it lists any.
std::optional<Address> address_with_most_listed_hosts(std::span<const Interface> interfaces, std::istream& hosts_file);

}  // namespace sennit
