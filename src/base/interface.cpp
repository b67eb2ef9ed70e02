#include "base/interface.hpp"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/if_addr.h>
#include <net/if.h>
#include <net/route.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <iterator>
#include <memory>
#include <optional>
#include <set>
#include <sstream>
#include <tuple>

#include "base/file_descriptor.hpp"
#include "base/socket_address.hpp"
#include "base/typed_text.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

constexpr unsigned kAddressBits = 128, kIpv4Bits = 32;
/// IFF_LOWER_UP, which the C library does not name. IFF_RUNNING would trail a new link by up to a second.
constexpr unsigned kLowerLayerUp = 1 << 16;

struct Subnet {
  Address base;
  unsigned bits = kAddressBits;

  bool contains(const Address& address) const {
    for (unsigned bit = 0; bit < bits; ++bit) {
      if ((address.ip[bit / 8] ^ base.ip[bit / 8]) & (0x80 >> bit % 8)) return false;
    }
    return address.is_ipv4() == base.is_ipv4();
  }
};

/// Parses a subnet such as "10.0.0.0/8". A lone address is a subnet of one, except that "0.0.0.0" and "::" stand for
/// their whole family.
std::optional<Subnet> parse_subnet(std::string_view text) {
  const std::string_view host = text.substr(0, text.find('/'));
  const auto base = parse_ip(host);
  if (!base) return std::nullopt;
  const unsigned family_bits = base->is_ipv4() ? kIpv4Bits : kAddressBits;
  unsigned bits = *base == Address{} || *base == Address::ipv4(0, 0) ? 0 : family_bits;
  if (host.size() < text.size()) {
    const auto [stop, error] = std::from_chars(text.begin() + host.size() + 1, text.end(), bits);
    if (error != std::errc{} || stop != text.end() || bits > family_bits) return std::nullopt;
  }
  return Subnet{*base, kAddressBits - family_bits + bits};
}

/// The file of one of the kernel's route tables, and the columns in it that show a default route.
struct RouteTable {
  const char* path;
  std::size_t name_column, prefix_column, flags_column;
};

std::set<std::string> default_route_interfaces(const RouteTable& table) {
  std::set<std::string> names;
  std::ifstream file(table.path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    const std::vector<std::string> row(std::istream_iterator<std::string>(words), {});
    if (row.size() <= std::max({table.name_column, table.prefix_column, table.flags_column})) continue;
    const bool everywhere = row[table.prefix_column].find_first_not_of('0') == std::string::npos;
    const bool rejects = std::strtoul(row[table.flags_column].c_str(), nullptr, 16) & RTF_REJECT;
    if (everywhere && !rejects) names.insert(row[table.name_column]);
  }
  return names;
}

/// The IPv6 addresses that will soon be replaced, or that do not come back when their link does.
std::set<decltype(Address::ip)> passing_addresses() {
  std::set<decltype(Address::ip)> passing;
  std::ifstream file("/proc/thread-self/net/if_inet6");
  std::string digits, name;
  for (unsigned index = 0, bits = 0, scope = 0, flags = 0;
       file >> digits >> std::hex >> index >> bits >> scope >> flags >> name;) {
    decltype(Address::ip) ip{};
    if (digits.size() != 2 * ip.size() || (flags & (IFA_F_TEMPORARY | IFA_F_DEPRECATED)) == 0) continue;
    for (std::size_t i = 0; i < ip.size(); ++i) std::from_chars(&digits[2 * i], &digits[2 * i + 2], ip[i], 16);
    passing.insert(ip);
  }
  return passing;
}

bool is_usable(const ifaddrs& entry) {
  if (entry.ifa_addr == nullptr || !(entry.ifa_flags & IFF_UP)) return false;
  if (entry.ifa_addr->sa_family != AF_INET6) return entry.ifa_addr->sa_family == AF_INET;
  const auto six = load<sockaddr_in6>(entry.ifa_addr);
  if (IN6_IS_ADDR_LINKLOCAL(&six.sin6_addr)) return false;
  // An address is listed while the kernel still looks for duplicates, and also if it has found one.
  const FileDescriptor probe(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int yes = 1;
  ::setsockopt(probe.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  return ::bind(probe.get(), entry.ifa_addr, sizeof six) == 0 || errno != EADDRNOTAVAIL;
}

std::size_t read_mtu(const ifaddrs& entry) {
  const FileDescriptor probe =
      own_or_throw(::socket(entry.ifa_addr->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a UDP socket");
  ifreq request{};
  std::string_view(entry.ifa_name).copy(request.ifr_name, sizeof request.ifr_name - 1);
  return ::ioctl(probe.get(), SIOCGIFMTU, &request) == 0 ? request.ifr_mtu : 0;
}

auto merit(const Interface& interface) {
  return std::tuple(interface.has_carrier, interface.has_default_route, !interface.is_internal(), !interface.loopback,
                    !is_loopback(interface.address), interface.address.is_ipv4(), interface.lasting);
}

[[noreturn]] void throw_no_fit(std::span<const Interface> interfaces, std::string_view wanted) {
  if (interfaces.empty()) throw Error(Errc::system, "no network interface is up (try `ip link set lo up`)");
  std::string choices;
  for (const Interface& interface : interfaces) {
    choices += fmt::format("{}{} ({})", choices.empty() ? "" : ", ", interface.name, host_text(interface.address));
  }
  throw Error(Errc::bad_setting, fmt::format("no interface that is up fits '{}': set SENNIT_INTERFACE to a name, "
                                             "address or subnet from among {}",
                                             wanted, choices));
}

std::optional<Interface> best_fit(std::span<const Interface> interfaces, std::string_view wanted) {
  const std::optional<Subnet> subnet = parse_subnet(wanted);
  // Loopback answers to all of 127.0.0.0/8, though it lists one address.
  const bool loopback_alias =
      subnet && subnet->bits == kAddressBits && parse_subnet("127.0.0.0/8")->contains(subnet->base);
  std::optional<Interface> best;
  for (Interface interface : interfaces) {
    if (loopback_alias && interface.loopback) interface.address = subnet->base;
    const bool fits = subnet ? subnet->contains(interface.address) : wanted.empty() || wanted == interface.name;
    if (fits && (!best || merit(interface) > merit(*best))) best = interface;
  }
  return best;
}

}  // namespace

bool Interface::subnet_contains(const Address& other) const {
  for (std::size_t i = 0; i < other.ip.size(); ++i) {
    if (((other.ip[i] ^ address.ip[i]) & netmask.ip[i]) != 0) return false;
  }
  return other.is_ipv4() == address.is_ipv4();
}

bool Interface::is_internal() const {
  constexpr std::array kPrefixes{"docker", "podman",  "cni",     "virbr", "lxcbr",
                                 "lxdbr",  "incusbr", "vboxnet", "vmnet", "kube-"};
  const bool is_docker_network = name.starts_with("br-") && name.size() == 15;  // It is followed by 12 digits.
  const bool is_link_local = address.is_ipv4() && address.ip[12] == 169 && address.ip[13] == 254;
  return is_loopback(address) || is_docker_network || is_link_local ||
         std::ranges::any_of(kPrefixes, [&](const char* prefix) { return name.starts_with(prefix); });
}

std::optional<Address> parse_ip(std::string_view text) {
  const bool bare_ipv6 = text.find(':') != std::string_view::npos && !text.starts_with('[');
  return Address::parse(bare_ipv6 ? fmt::format("[{}]:0", text) : fmt::format("{}:0", text));
}

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_system_error("list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  const auto routes4 = default_route_interfaces({"/proc/thread-self/net/route", 0, 7, 3});
  const auto routes6 = default_route_interfaces({"/proc/thread-self/net/ipv6_route", 9, 1, 8});
  const auto passing = passing_addresses();

  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const std::size_t mtu = is_usable(*entry) ? read_mtu(*entry) : 0;
    if (mtu == 0) continue;
    const Address address = to_address(*entry->ifa_addr);
    interfaces.push_back({.name = entry->ifa_name,
                          .address = address,
                          .mtu = mtu,
                          .loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0,
                          .has_carrier = (entry->ifa_flags & kLowerLayerUp) != 0,
                          .has_default_route = (address.is_ipv4() ? routes4 : routes6).contains(entry->ifa_name),
                          .netmask = entry->ifa_netmask != nullptr ? to_address(*entry->ifa_netmask) : Address{},
                          .lasting = !passing.contains(address.ip),
                          .has_neighbours = (entry->ifa_flags & (IFF_LOOPBACK | IFF_POINTOPOINT | IFF_NOARP)) == 0});
  }
  return interfaces;
}

Interface choose_interface(std::span<const Interface> interfaces, std::string_view wanted) {
  wanted = wanted.substr(0, wanted.find(','));
  const std::optional<Interface> best = best_fit(interfaces, wanted);
  if (!best) throw_no_fit(interfaces, wanted);
  return *best;
}

std::vector<std::string> split_interfaces(std::string_view list) {
  std::vector<std::string> entries;
  for (std::size_t comma = 0; (comma = list.find(',')) != std::string_view::npos; list.remove_prefix(comma + 1)) {
    entries.emplace_back(trimmed(list.substr(0, comma)));
  }
  entries.emplace_back(trimmed(list));
  if (entries.size() > 1 && std::ranges::count(entries, "") != 0) {
    throw Error(Errc::bad_setting, "SENNIT_INTERFACE has an empty entry: write it as eth0,eth1");
  }
  return entries;
}

std::string without_adapters_that_are_down(std::string_view list) {
  const std::vector<std::string> entries = split_interfaces(list);
  std::string kept = entries.front();
  if (entries.size() == 1) return kept;
  const std::vector<Interface> interfaces = list_interfaces();
  for (const std::string& entry : std::span(entries).subspan(1)) {
    if (best_fit(interfaces, entry)) kept += "," + entry;
  }
  return kept;
}

bool is_loopback(const Address& address) {
  return address.is_ipv4() ? address.ip[12] == 127 : address.ip == Address::parse("[::1]:0")->ip;
}

std::string host_text(const Address& address) {
  const std::string text = address.to_string();
  return address.is_ipv4() ? text.substr(0, text.rfind(':')) : text.substr(1, text.rfind(']') - 1);
}

}  // namespace sennit
