#include "bindings/libfabric/socket_address.hpp"

#include <netdb.h>
#include <rdma/fabric.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

#include "src/base/interface.hpp"

namespace sennit::plugin {
namespace {

constexpr std::size_t kMappedIpv4Offset = 12;

constexpr int kIncarnationWidth = 48;
constexpr std::uint64_t kIncarnationBits = (std::uint64_t{1} << kIncarnationWidth) - 1;
constexpr std::uint64_t kTopBit = std::uint64_t{1} << 63;
/// A rank is stored plus one, between the incarnation and the top bit.
constexpr int kHighestRank = (kTopBit >> kIncarnationWidth) - 2;

/// The top bit is always set, as it is in no pointer and no small number.
std::uint64_t with_check(std::uint64_t incarnation, const Address& address) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  std::uint64_t hash = (incarnation + address.port) * kMultiplier;
  for (const std::uint8_t byte : address.ip) hash = (hash ^ byte) * kMultiplier;
  return kTopBit | (hash & ~kIncarnationBits) | incarnation;
}

std::uint64_t encode(const Extras& extras, const Address& address) {
  const std::uint64_t incarnation = extras.incarnation <= kIncarnationBits ? extras.incarnation : 0;
  if (extras.mpi_rank && *extras.mpi_rank <= kHighestRank)
    return static_cast<std::uint64_t>(*extras.mpi_rank + 1) << kIncarnationWidth | incarnation;
  return incarnation != 0 ? with_check(incarnation, address) : 0;
}

int family_of(std::uint32_t format) {
  if (format == FI_SOCKADDR_IN) return AF_INET;
  return format == FI_SOCKADDR_IN6 ? AF_INET6 : AF_UNSPEC;
}

}  // namespace

SocketAddress::SocketAddress(const Address& address, std::uint32_t format, const Extras& extras)
    : size_(size_of_format(format)) {
  const std::uint64_t spare = encode(extras, address);
  if (format == FI_SOCKADDR_IN) {
    storage_.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&storage_.v4.sin_addr, &address.ip[kMappedIpv4Offset], sizeof(in_addr));
    std::memcpy(storage_.v4.sin_zero, &spare, sizeof spare);
  } else {
    storage_.v6 = {.sin6_family = AF_INET6,
                   .sin6_port = htons(address.port),
                   .sin6_flowinfo = static_cast<std::uint32_t>(spare >> 32),
                   .sin6_scope_id = static_cast<std::uint32_t>(spare)};
    std::memcpy(&storage_.v6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  }
}

bool SocketAddress::copy_to(void* buffer, std::size_t* length) const {
  const std::size_t room = std::exchange(*length, size_);
  if (buffer != nullptr) std::memcpy(buffer, &storage_, std::min(room, size_));
  return room >= size_;
}

std::uint32_t format_of(const Address& address) { return address.is_ipv4() ? FI_SOCKADDR_IN : FI_SOCKADDR_IN6; }

std::size_t size_of_format(std::uint32_t format) {
  return format == FI_SOCKADDR_IN ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
}

std::optional<Address> read_address(const void* bytes, std::size_t size) {
  if (bytes == nullptr || size < sizeof(sockaddr_in)) return std::nullopt;
  sockaddr_in v4;
  std::memcpy(&v4, bytes, sizeof(v4));
  if (v4.sin_family == AF_INET) return Address::ipv4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
  if (v4.sin_family != AF_INET6 || size < sizeof(sockaddr_in6)) return std::nullopt;

  sockaddr_in6 v6;
  std::memcpy(&v6, bytes, sizeof(v6));
  Address address{.port = ntohs(v6.sin6_port)};
  std::memcpy(address.ip.data(), &v6.sin6_addr, sizeof(in6_addr));
  return address;
}

std::uint64_t draw_short_incarnation() {
  std::uint64_t random = 0;
  return getentropy(&random, sizeof random) == 0 ? random & kIncarnationBits : 0;
}

Extras read_extras(const void* bytes, const Address& address, bool for_mpi) {
  sockaddr_in v4;
  std::memcpy(&v4, bytes, sizeof(v4));
  std::uint64_t spare = 0;
  std::memcpy(&spare, v4.sin_zero, sizeof spare);
  if (v4.sin_family == AF_INET6) {
    sockaddr_in6 v6;
    std::memcpy(&v6, bytes, sizeof(v6));
    spare = std::uint64_t{v6.sin6_flowinfo} << 32 | v6.sin6_scope_id;
  }
  const std::uint64_t incarnation = spare & kIncarnationBits;
  if (for_mpi && spare > kIncarnationBits && spare < kTopBit)
    return {incarnation, static_cast<int>(spare >> kIncarnationWidth) - 1};
  return {spare == with_check(incarnation, address) ? incarnation : 0};
}

std::optional<Address> resolve(const char* node, const char* service, std::uint32_t format, std::uint64_t flags) {
  constexpr std::string_view kAfterScheme = "://";
  const std::string_view text = node != nullptr ? node : "";
  if (const std::size_t scheme = text.find(kAfterScheme); scheme != std::string_view::npos) {
    const std::string_view rest = text.substr(scheme + kAfterScheme.size());
    const std::string place(rest.substr(0, rest.find_first_of("/?")));
    const std::optional<Address> with_port = Address::parse(place);
    return with_port ? with_port : Address::parse(place + (place.ends_with(':') ? "0" : ":0"));
  }

  const addrinfo hints{.ai_flags = AI_PASSIVE | ((flags & FI_NUMERICHOST) != 0 ? AI_NUMERICHOST : 0),
                       .ai_family = family_of(format),
                       .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  if (getaddrinfo(node, service, &hints, &list) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  // Both ends must pick the same one of a name's addresses, and IPv4 is what an endpoint has by default.
  const addrinfo* chosen = list;
  while (chosen->ai_family != AF_INET && chosen->ai_next != nullptr) chosen = chosen->ai_next;
  if (chosen->ai_family != AF_INET) chosen = list;
  return read_address(chosen->ai_addr, chosen->ai_addrlen);
}

Address default_address(const sennit::Fabric& fabric, std::uint32_t format) {
  const Address usual = fabric.default_address();
  if (family_of(format) == AF_UNSPEC || format_of(usual) == format || !fabric.settings().interface.empty())
    return usual;
  std::vector<Interface> fitting = list_interfaces();
  std::erase_if(fitting, [&](const Interface& each) { return format_of(each.address) != format; });
  return fitting.empty() ? usual : Address{choose_interface(fitting, "").address.ip, usual.port};
}

bool is_wildcard(const Address& address) { return address.ip == Address{}.ip || address.ip == Address::ipv4(0, 0).ip; }

}  // namespace sennit::plugin
