// To libfabric, an endpoint's name is a `sockaddr_in` or `sockaddr_in6`.
//
// A `sockaddr_in` has eight unused bytes, and so has a `sockaddr_in6` that is not link-local: its flow label and scope.
// An endpoint may put its incarnation there, so that peers can open their first session with it at once, and can tell
// it from a later one that has chosen the same keys. Clients may leave anything in those bytes of an address that
// they build themselves, so two of them are a check on the other six and the address. An MPI builds no
// addresses, so its endpoints put their rank in the place of that check.
#pragma once

#include <netinet/in.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "sennit/address.hpp"
#include "sennit/fabric.hpp"

namespace sennit::plugin {

/// What a name holds in its unused bytes.
struct Extras {
  std::uint64_t incarnation = 0;
  std::optional<int> mpi_rank{};
};

/// An address in the form that clients see.
class SocketAddress {
 public:
  /// `format` is FI_SOCKADDR_IN or FI_SOCKADDR_IN6. An IPv4 address fits both. An extra that is too long is left out.
  SocketAddress(const Address& address, std::uint32_t format, const Extras& extras = {});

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
/// Those of a name that `read_address` has accepted. Only an MPI can be given a name with a rank.
Extras read_extras(const void* bytes, const Address& address, bool for_mpi);

/// Looks up a host and a port, or reads one of libfabric's "fi_sockaddr_in://host:port" strings. A null `node` is the
/// wildcard address. `format` restricts the family, if it names one. Of the flags, FI_NUMERICHOST counts.
std::optional<Address> resolve(const char* node, const char* service, std::uint32_t format, std::uint64_t flags = 0);

/// The fabric's default address. If that is not of the IP version that `format` names, and the settings name no
/// interface, it is this machine's best address of that version, if there is one.
Address default_address(const sennit::Fabric& fabric, std::uint32_t format);

/// 0.0.0.0 or ::, which name no host.
bool is_wildcard(const Address& address);

}  // namespace sennit::plugin
