#include "base/facing_address.hpp"

#include <netdb.h>
// This must follow the C library's headers.
#include <linux/in6.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <memory>
#include <sstream>
#include <tuple>

#include "base/file_descriptor.hpp"
#include "base/socket_address.hpp"

namespace sennit {
namespace {

/// Reads an address of /proc/net/tcp or tcp6: words of 32 bits in the machine's byte order, a colon and the port.
Address parse_kernel_address(std::string_view text) {
  constexpr std::size_t kWordDigits = 8;
  const std::size_t colon = text.find(':');
  Address address = Address::ipv4(0, 0);
  if (colon != kWordDigits && colon != 4 * kWordDigits) return address;
  for (std::size_t at = 0; at < colon; at += kWordDigits) {
    std::uint32_t word = 0;
    std::from_chars(&text[at], &text[at + kWordDigits], word, 16);
    store(&address.ip[address.ip.size() - (colon - at) / 2], word);
  }
  std::from_chars(text.begin() + colon + 1, text.end(), address.port, 16);
  return address;
}

/// Whether the address is this machine's, or that of a container behind one of its bridges.
bool is_within_machine(std::span<const Interface> interfaces, const Address& address) {
  return is_loopback(address) || std::ranges::any_of(interfaces, [&](const Interface& each) {
           return each.address.ip == address.ip || (each.is_internal() && each.subnet_contains(address));
         });
}

std::optional<Address> address_called_at(std::span<const Interface> interfaces, std::uint16_t tcp_port) {
  constexpr std::string_view kEstablished = "01";
  for (const char* path : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::string number, local, remote, state;
      std::istringstream(line) >> number >> local >> remote >> state;
      const Address called = parse_kernel_address(local);
      if (state == kEstablished && called.port == tcp_port &&
          !is_within_machine(interfaces, parse_kernel_address(remote)))
        return Address{called.ip};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Address> source_towards(const Address& other) {
  const FileDescriptor probe(::socket(other.is_ipv4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The kernel would prefer a temporary address, which is gone for good once its link has been down.
  const int lasting = IPV6_PREFER_SRC_PUBLIC;
  if (!other.is_ipv4()) ::setsockopt(probe.get(), IPPROTO_IPV6, IPV6_ADDR_PREFERENCES, &lasting, sizeof lasting);
  SocketAddress end = SocketAddress::from(other);
  socklen_t size = end.size();
  // Connecting sends nothing.
  if (::connect(probe.get(), &end.generic, size) != 0 || ::getsockname(probe.get(), &end.generic, &size) != 0)
    return std::nullopt;
  const bool is_link_local = !other.is_ipv4() && IN6_IS_ADDR_LINKLOCAL(&end.six.sin6_addr);
  return is_link_local ? std::nullopt : std::optional(Address{to_address(end.generic).ip});
}

std::vector<Address> addresses_of_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return {};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
    addresses.push_back(to_address(*each->ai_addr));
  std::ranges::stable_sort(addresses, {}, [](const Address& address) {
    return std::tuple(!source_towards(address), is_loopback(address), !address.is_ipv4());
  });
  return addresses;
}

std::optional<Address> facing_address(const JobLocation& job) {
  if (job.root && !is_loopback(*job.root)) {
    if (const auto source = source_towards(*job.root); source && !is_loopback(*source)) return source;
  }
  std::optional<Address> own_name;
  for (const std::string& host : job.hosts) {
    const std::vector<Address> addresses = addresses_of_host(host);
    const auto source = addresses.empty() ? std::nullopt : source_towards(addresses.front());
    if (!source || is_loopback(*source)) continue;
    if (source != addresses.front()) return source;
    own_name = source;
  }
  const std::vector<Interface> interfaces = list_interfaces();
  if (std::ranges::count(interfaces, false, &Interface::is_internal) < 2) return own_name;
  if (const auto called = job.launcher_port != 0 ? address_called_at(interfaces, job.launcher_port) : std::nullopt)
    return called;
  if (own_name) return own_name;
  std::ifstream hosts_file("/etc/hosts");
  return address_with_most_listed_hosts(interfaces, hosts_file);
}

std::optional<Address> address_with_most_listed_hosts(std::span<const Interface> interfaces, std::istream& hosts_file) {
  std::vector<std::size_t> counts(interfaces.size());
  for (std::string line; std::getline(hosts_file, line);) {
    std::string first_word;
    std::istringstream(line) >> first_word;
    const std::optional<Address> listed = parse_ip(first_word);
    if (!listed || is_within_machine(interfaces, *listed)) continue;
    const auto beside =
        std::ranges::find_if(interfaces, [&](const Interface& each) { return each.subnet_contains(*listed); });
    if (beside != interfaces.end()) ++counts[beside - interfaces.begin()];
  }
  const auto most = std::ranges::max_element(counts);
  if (most == counts.end() || *most == 0) return std::nullopt;
  std::vector<Interface> best;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] == *most) best.push_back(interfaces[i]);
  }
  return choose_interface(best, "").address;
}

}  // namespace sennit
