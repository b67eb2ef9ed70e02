#include "sennit/address.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/byte_order.hpp"
#include "base/typed_text.hpp"

namespace sennit {
namespace {

constexpr std::array<std::uint8_t, 12> kIpv4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
// All of them are required, so that text which was cut short names no other incarnation.
constexpr std::size_t kIncarnationDigits = 16;

}  // namespace

Address Address::ipv4(std::uint32_t host_order, std::uint16_t port) {
  Address address{.port = port};
  std::ranges::copy(kIpv4Prefix, address.ip.begin());
  store(&address.ip[kIpv4Prefix.size()], htonl(host_order));
  return address;
}

bool Address::is_ipv4() const { return std::equal(kIpv4Prefix.begin(), kIpv4Prefix.end(), ip.begin()); }

std::optional<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  Address address;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc{} || stop != end) return std::nullopt;

  const std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) {
    if (inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), address.ip.data()) != 1) return std::nullopt;
    return address;
  }
  in_addr four{};
  if (inet_pton(AF_INET, host.c_str(), &four) != 1) return std::nullopt;
  return ipv4(ntohl(four.s_addr), address.port);
}

std::string Address::to_string() const {
  if (is_ipv4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> host{};
  inet_ntop(AF_INET6, ip.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), port);
}

std::optional<Identity> Identity::parse(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r\n";
  text = text.substr(0, text.find_last_not_of(kSpace) + 1);
  text.remove_prefix(std::min(text.find_first_not_of(kSpace), text.size()));
  const std::size_t mark = text.find('@');
  const std::optional<Address> at = Address::parse(text.substr(0, mark));
  if (!at) return std::nullopt;
  if (mark == std::string_view::npos) return Identity(*at, 0);

  const std::string_view digits = text.substr(mark + 1);
  if (lower_case(digits) == "first") return Identity(*at, kFirst);
  std::uint64_t life = 0;
  const char* end = digits.data() + digits.size();
  if (digits.size() != kIncarnationDigits || std::from_chars(digits.data(), end, life, 16).ptr != end)
    return std::nullopt;
  return Identity(*at, life);
}

std::string Identity::to_string() const {
  if (incarnation == 0) return address.to_string();
  if (incarnation == kFirst) return address.to_string() + "@first";
  return fmt::format("{}@{:0{}x}", address.to_string(), incarnation, kIncarnationDigits);
}

}  // namespace sennit
