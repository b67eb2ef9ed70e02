#include "job/bootstrap/hosts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "base/facing_address.hpp"
#include "base/interface.hpp"
#include "base/obstacles.hpp"
#include "base/port_range.hpp"
#include "base/typed_text.hpp"
#include "job/bootstrap/launch.hpp"
#include "providers/tcp/tcp_provider.hpp"
#include "sennit/status.hpp"

namespace sennit::bootstrap {
namespace {

constexpr Duration kLookupPause = std::chrono::milliseconds(500);
constexpr Duration kLinkPause = std::chrono::milliseconds(100);

/// Resolves a host name, to an address of the same IP version as `own` if that is given and the name has one.
std::optional<Address> look_up(const std::string& host, const std::optional<Address>& own = {}) {
  const std::vector<Address> all = addresses_of_host(host);
  if (all.empty()) return std::nullopt;
  const auto alike = std::ranges::find(all, own.value_or(all.front()).is_ipv4(), &Address::is_ipv4);
  return alike != all.end() ? *alike : all.front();
}

std::pair<std::string, std::uint16_t> split(const std::string& host_and_port) {
  const std::size_t colon = host_and_port.rfind(':');
  const auto port = colon == std::string::npos ? std::nullopt : Address::parse("0.0.0.0" + host_and_port.substr(colon));
  if (!port)
    throw Error(Errc::bad_setting, fmt::format("the bootstrap server must be HOST:PORT, not '{}'", host_and_port));
  return {host_and_port.substr(0, colon), port->port};
}

Address await_address(const std::string& host_and_port, const std::optional<Address>& own, const JoinWait& wait) {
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

/// 0 if there is none.
std::uint16_t port_of_torch_store() {
  return Address::parse("0.0.0.0:" + process_environment("MASTER_PORT")).value_or(Address{}).port;
}

}  // namespace

bool has_network(std::string_view providers) {
  return std::ranges::any_of(names_in(providers), [](const std::string& name) { return name != "shm"; });
}

void require_launchers_network(const Settings& settings) {
  const std::string network = process_environment(kLauncherNetworkVariable);
  if (network.empty() || !has_network(settings.providers) || (network == "tcp") == tcp::is_selected(settings)) return;
  throw Error(Errc::bad_setting, fmt::format("this rank has the providers {0}, but `sennit run` uses {1}: give that "
                                             "`--providers {0}` on every machine",
                                             settings.providers, network));
}

std::string root_within_ports(const std::string& host_and_port, const Settings& settings) {
  if (host_and_port.empty() || !process_environment(kRootVariable).empty()) return host_and_port;
  auto [host, port] = split(host_and_port);
  if (tcp::is_selected(settings) && port == port_of_torch_store()) ++port;
  return fmt::format("{}:{}", host, moved_into(settings.port_range, port));
}

std::uint16_t port_of(const std::string& host_and_port) {
  return host_and_port.empty() ? 0 : split(host_and_port).second;
}

std::string obstacle_to_root(const Address& root) {
  const std::string obstacle = describe_obstacle(root);
  if (is_cut_off_by_nat(root))
    throw Error(Errc::no_route, fmt::format("cannot join the job at {}: {}", root.to_string(), obstacle));
  return obstacle.empty() ? obstacle : ": " + obstacle;
}

Address resolve_root(const std::string& host_and_port, const Address& own, const JoinWait& wait) {
  const Address root = await_address(host_and_port, own, wait);
  // Debian lists a machine's own name as 127.0.1.1, where no other machine could reach it.
  if (is_loopback(root) && !Address::parse(host_and_port)) return {own.ip, root.port};
  if (root.is_ipv4() == own.is_ipv4()) return root;
  throw Error(Errc::bad_setting,
              fmt::format("cannot reach {0}, which is IPv{1}, from {2}, which is IPv{3}: name an IPv{1} address in "
                          "SENNIT_INTERFACE, or give that machine's IPv{3} address",
                          root.to_string(), root.is_ipv4() ? 4 : 6, host_text(own), own.is_ipv4() ? 4 : 6));
}

std::optional<Address> unresolved_root(const std::string& host_and_port) {
  if (host_and_port.empty() || Address::parse(host_and_port)) return std::nullopt;
  const auto [host, port] = split(host_and_port);
  if (look_up(host)) return std::nullopt;
  return Address{.port = port};
}

std::string interface_towards(const std::string& host_and_port, std::span<const std::string> hosts,
                              const JoinWait& wait) {
  if (host_and_port.empty() && hosts.empty()) return {};
  const auto root = host_and_port.empty() ? std::nullopt : std::optional(await_address(host_and_port, {}, wait));
  const std::optional<Address> facing = facing_address({root, hosts, port_of_torch_store()});
  return facing ? host_text(*facing) : std::string();
}

void await_route(const std::string& host_and_port, const JoinWait& wait) {
  const Address root = await_address(host_and_port, {}, wait);
  while (!source_towards(root)) {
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
