#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/byte_order.hpp"
#include "sennit/address.hpp"

namespace sennit {

/// An `Address` as the kernel takes and gives it.
union SocketAddress {
  sockaddr generic;
  sockaddr_in four;
  sockaddr_in6 six;

  static SocketAddress from(const Address& address) {
    SocketAddress result{.six = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)}};
    if (address.is_ipv4()) {
      result.four = {AF_INET, htons(address.port), load<in_addr>(&address.ip[12]), {}};
    } else {
      result.six.sin6_addr = load<in6_addr>(address.ip.data());
    }
    return result;
  }

  socklen_t size() const { return generic.sa_family == AF_INET ? sizeof four : sizeof six; }
};

/// Converts a socket address, which must be of the IPv4 or the IPv6 family.
inline Address to_address(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    const auto four = load<sockaddr_in>(&address);
    return Address::ipv4(ntohl(four.sin_addr.s_addr), ntohs(four.sin_port));
  }
  const auto six = load<sockaddr_in6>(&address);
  return {load<decltype(Address::ip)>(&six.sin6_addr), ntohs(six.sin6_port)};
}

}  // namespace sennit
