// To libfabric, an endpoint's name is a `sockaddr_in` or `sockaddr_in6`.
//
// A `sockaddr_in` has eight unused bytes, and so has a `sockaddr_in6` that is not link-local: its flow label and scope.
// An endpoint may put its incarnation there, so that peers can open their first session with it at once, and can tell
// it from a later one that has chosen the same keys. Clients may leave anything in those bytes of an address that
// they build themselves, so two of them are a check on the other six and the address.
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
  /// `format` is FI_SOCKADDR_IN or FI_SOCKADDR_IN6. An IPv4 address fits both. An incarnation is left out if it is too
  /// long.
  SocketAddress(const Address& address, std::uint32_t format, std::uint64_t incarnation = 0);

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

/// An incarnation that fits into a name, or 0 if there are no random bytes to be had.
std::uint64_t draw_short_incarnation();
/// The incarnation in a name that `read_address` has accepted, or 0.
std::uint64_t read_incarnation(const void* bytes, const Address& address);

/// Looks up a host and a port, or reads one of libfabric's "fi_sockaddr_in://host:port" strings. A null `node` is the
/// wildcard address. `format` restricts the family, unless it is FI_FORMAT_UNSPEC or FI_SOCKADDR.
std::optional<Address> resolve(const char* node, const char* service, std::uint32_t format);

/// 0.0.0.0 or ::, which name no host.
bool is_wildcard(const Address& address);

}  // namespace sennit::plugin
