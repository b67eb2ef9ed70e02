// Which of the machine's addresses a socket binds to. It binds to just one, because peers know an endpoint by its
// address. An endpoint with several adapters has a socket on each.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sennit/address.hpp"

namespace sennit {

/// One address of a network interface.
struct Interface {
  std::string name;
  Address address;  ///< The interface's IP address, with port 0.
  std::size_t mtu = 0;
  bool loopback = false;  ///< Of the device. A routed host keeps on it the address that other machines reach.
  bool has_carrier = true;
  bool has_default_route = false;  ///< Whether the default route of this address's family leaves by this interface.
  Address netmask{};               ///< The bits that all addresses of its subnet have in common, with port 0.
  bool lasting = true;             ///< False for an IPv6 address that is temporary (RFC 8981) or deprecated.
  bool has_neighbours = true;      ///< False for a tunnel, or any other link that looks no link addresses up.

  bool subnet_contains(const Address& other) const;
  /// Whether it is likely to lead to no other machine of a cluster: loopback, a bridge for containers or virtual
  /// machines, which has the same address on every host, or the link-local address of a management controller.
  bool is_internal() const;
};

/// The addresses of the interfaces that are up. IPv6 link-local ones are left out: they mean nothing to a peer without
/// a scope.
std::vector<Interface> list_interfaces();

/// Picks an interface that fits `wanted`: a name, an address, a subnet, or empty for any. It prefers the default route,
/// then what is not internal, then anything but loopback, then IPv4, then what lasts. Throws `Error`, listing the
/// choices, if none fits.
Interface choose_interface(std::span<const Interface> interfaces, std::string_view wanted);

/// The entries of a list such as "eth0,eth1". Given such a list, `choose_interface` heeds the first.
std::vector<std::string> split_interfaces(std::string_view list);

/// That list without the entries after the first that fit no interface which is up.
std::string without_adapters_that_are_down(std::string_view list);

/// Reads an IP address that has no port.
std::optional<Address> parse_ip(std::string_view text);

bool is_loopback(const Address& address);

/// The address without its port.
std::string host_text(const Address& address);

}  // namespace sennit
