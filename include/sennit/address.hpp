#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sennit/export.hpp"

namespace sennit {

/// Where an endpoint is, on every provider. Plain bytes: copy it to a peer by any means.
/// It names a place and not an incarnation, so a process that restarts on the same port has the same address.
/// An `Identity` names both.
struct SENNIT_API Address {
  std::array<std::uint8_t, 16> ip{};  ///< The IPv6 address, or the IPv4 address mapped into IPv6 (::ffff:a.b.c.d).
  std::uint16_t port = 0;

  /// Reads "192.0.2.7:4000" or "[2001:db8::7]:4000".
  static std::optional<Address> parse(std::string_view text);
  /// Makes an IPv4 address from a number in host order: 0x7f000001 for 127.0.0.1.
  static Address ipv4(std::uint32_t host_order, std::uint16_t port);

  bool is_ipv4() const;
  std::string to_string() const;
  auto operator<=>(const Address&) const = default;
};

/// An address together with the incarnation that is there, from `Endpoint::identity`. A process that restarts has a new
/// one. Pass it on as text, or as its 32 plain bytes, which are those of C's `sennit_identity`.
struct SENNIT_API Identity {
  /// In place of an incarnation: the first that the address vector's endpoints meet at the address. Its text is
  /// "192.0.2.7:4000@first". Use it only if no key that you hold can be from an earlier process at that address.
  static constexpr std::uint64_t kFirst = UINT64_MAX;

  Identity() = default;
  Identity(const Address& at, std::uint64_t life) : address(at), incarnation(life) {}

  /// Reads "192.0.2.7:4000@5f0c9a31d2e47b68", whose incarnation has all 16 hexadecimal digits, or an address alone.
  /// White space around it is ignored.
  static std::optional<Identity> parse(std::string_view text);
  std::string to_string() const;
  auto operator<=>(const Identity&) const = default;

  Address address;
  std::array<std::uint8_t, 6> reserved{};  ///< Zero, in place of padding, so that equal values have equal bytes.
  std::uint64_t incarnation = 0;           ///< 0 names none: the value then means no more than its address.
};

/// An entry of an address vector. Entries are numbered from 0 as inserted, so in a job `Peer(r)` is rank r.
enum class Peer : std::uint32_t {};

/// As the source of a receive: any sender. Both special values are far from any number that arithmetic on ranks gives,
/// so `Peer(rank - 1)` at rank 0 is refused as `unknown_peer`.
inline constexpr Peer kAnyPeer{0x80000001};
/// In a completion or event: a peer that is not in the address vector. Its address is given beside it.
inline constexpr Peer kUnlistedPeer{0x80000000};

}  // namespace sennit
