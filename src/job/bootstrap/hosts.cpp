#include "job/bootstrap/hosts.hpp"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "base/socket_address.hpp"
#include "sennit/status.hpp"

namespace sennit::bootstrap {
namespace {

constexpr Duration kLookupPause = std::chrono::milliseconds(500);
constexpr Duration kLinkPause = std::chrono::milliseconds(100);

/// Resolves a host name to an address of the same IP version as `own`, if it has one.
std::optional<Address> look_up(const std::string& host, const Address& own) {
  const addrinfo hints{.ai_family = own.is_ipv4() ? AF_INET : AF_INET6, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return to_address(*found->ai_addr);
}

std::pair<std::string, std::uint16_t> split(const std::string& host_and_port) {
  const std::size_t colon = host_and_port.rfind(':');
  const auto port = colon == std::string::npos ? std::nullopt : Address::parse("0.0.0.0" + host_and_port.substr(colon));
  if (!port)
    throw Error(Errc::bad_setting, fmt::format("the bootstrap server must be HOST:PORT, not '{}'", host_and_port));
  return {host_and_port.substr(0, colon), port->port};
}

Address await_address(const std::string& host_and_port, const Address& own, const JoinWait& wait) {
  if (const auto literal = Address::parse(host_and_port)) return *literal;
  const auto [host, port] = split(host_and_port);
  while (true) {
    if (const auto address = look_up(host, own)) return {address->ip, port};
    if (now() >= wait.deadline())
      throw Error(Errc::timed_out, fmt::format("cannot find the bootstrap server: no host is called '{}'", host));
    wait.still_waiting(fmt::format("the name '{}' of the bootstrap server to resolve", host));
    std::this_thread::sleep_for(kLookupPause);
  }
}

/// The IP address from which the kernel would send to `other`, if there is a route.
std::optional<Address> route_to(const Address& other) {
  const FileDescriptor probe(::socket(other.is_ipv4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress end = SocketAddress::from(other);
  socklen_t size = end.size();
  // Connecting sends nothing.
  if (::connect(probe.get(), &end.generic, size) != 0 || ::getsockname(probe.get(), &end.generic, &size) != 0)
    return std::nullopt;
  return to_address(end.generic);
}

/// That address as text. Empty if there is no route, or it is loopback.
std::string source_towards(const Address& other) {
  const std::optional<Address> source = route_to(other);
  return !source || is_loopback(*source) ? std::string() : host_text(*source);
}

}  // namespace

Address resolve_root(const std::string& host_and_port, const Address& own, const JoinWait& wait) {
  const Address root = await_address(host_and_port, own, wait);
  // Debian lists a machine's own name as 127.0.1.1, where no other machine could reach it.
  return is_loopback(root) && !Address::parse(host_and_port) ? Address{own.ip, root.port} : root;
}

std::optional<Address> unresolved_root(const std::string& host_and_port) {
  if (host_and_port.empty() || Address::parse(host_and_port)) return std::nullopt;
  const auto [host, port] = split(host_and_port);
  if (look_up(host, Address::ipv4(0, 0)) || look_up(host, Address{})) return std::nullopt;
  return Address{.port = port};
}

std::string interface_towards(const std::string& host_and_port, std::span<const std::string> hosts,
                              const JoinWait& wait) {
  if (host_and_port.empty() && hosts.empty()) return {};
  const Address usual = choose_interface(list_interfaces(), "").address;
  std::string source = host_and_port.empty() ? "" : source_towards(await_address(host_and_port, usual, wait));
  for (auto host = hosts.begin(); source.empty() && host != hosts.end(); ++host) {
    if (const auto address = look_up(*host, usual)) source = source_towards(*address);
  }
  return source;
}

void await_route(const std::string& host_and_port, const JoinWait& wait) {
  const Address root = await_address(host_and_port, choose_interface(list_interfaces(), "").address, wait);
  while (!route_to(root)) {
    if (now() >= wait.deadline()) {
      throw Error(Errc::timed_out,
                  fmt::format("cannot join the job: this machine has no route to the bootstrap server at {}",
                              root.to_string()));
    }
    wait.still_waiting(fmt::format("a route to the bootstrap server at {}", root.to_string()));
    std::this_thread::sleep_for(kLinkPause);
  }
}

bool await_own_ip(const Address& own, Duration patience, const JoinWait& wait) {
  const Time deadline = std::min(wait.deadline(), deadline_after(now(), patience));
  while (!is_this_machine(own)) {
    if (now() >= deadline) return false;
    wait.still_waiting(fmt::format("this rank's interface, {}, to come up", host_text(own)));
    std::this_thread::sleep_for(kLinkPause);
  }
  return true;
}

bool is_this_machine(const Address& address) {
  return is_loopback(address) || std::ranges::any_of(list_interfaces(), [&](const Interface& interface) {
           return interface.address.ip == address.ip;
         });
}

}  // namespace sennit::bootstrap
