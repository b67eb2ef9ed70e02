// To libfabric, an endpoint's name is a `sockaddr_in` or `sockaddr_in6`.
#pragma once

#include <netinet/in.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "sennit/address.hpp"

namespace sennit::plugin {

/// An address in the form that clients see.
class SocketAddress {
 public:
  /// `format` is FI_SOCKADDR_IN or FI_SOCKADDR_IN6. An IPv4 address fits both.
  SocketAddress(const Address& address, std::uint32_t format);

  void* data() { return &storage_; }
  std::size_t size() const { return size_; }
  /// Copies as much as `*length` allows and sets that to the full size. Returns whether all of it fitted.
  bool copy_to(void* buffer, std::size_t* length) const;

 private:
  union {
    sockaddr_in6 v6;
    sockaddr_in v4;
  } storage_{};
  std::size_t size_;
};

std::uint32_t format_of(const Address& address);
std::size_t size_of_format(std::uint32_t format);

/// Nothing if these bytes are no IP socket address. They need not be aligned.
std::optional<Address> read_address(const void* bytes, std::size_t size);

/// Looks up a host and a port, or reads one of libfabric's "fi_sockaddr_in://host:port" strings. A null `node` is the
/// wildcard address. `format` restricts the family, unless it is FI_FORMAT_UNSPEC or FI_SOCKADDR.
std::optional<Address> resolve(const char* node, const char* service, std::uint32_t format);

/// 0.0.0.0 or ::, which name no host.
bool is_wildcard(const Address& address);

}  // namespace sennit::plugin
